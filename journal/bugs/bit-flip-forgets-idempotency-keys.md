# One flipped bit forgot the idempotency keys of deleted notes

A tester flipped a bit in a page of outbox tombstones. All 30 repeated requests then saved a second note.

**Cause.** Values over 512 bytes were stored once, on the assumption that they are bodies. Packed pages, long inbox rows
and attachment sets are state that nothing can rebuild.

**Fix.** The store mirrors the blobs of the tables in `StoreRedundancy`, in the same commit, and recovery restores a
damaged blob from a mirror that matches its checksum. A mirror consists of inline slices, which are in two sectors by
construction; a second blob would often share a sector with the first. A start adds the mirrors that an earlier release
did not write, and replaces stale ones.

**Cost.** Such a value is written and stored three times instead of once. Bodies, attachments' content and files are not
mirrored. The slices are new rows of the store's own table, so the format version stays.

**Test.** `RowMirrorsTest`.
