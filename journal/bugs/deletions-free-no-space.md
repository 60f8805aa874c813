# Deleting notes on a full disk admitted no new one

- **Found:** by two testers, on real nodes. After 600 of 1,500 notes were deleted, a clinic still refused an urgent note.
  A hub whose disk of 48 MiB had filled relayed nothing afterwards, although it held no note.
- **Cause:** a deletion freed nothing until the next checkpoint, which a device that admits nothing never reaches. The database then shrank only if over half of it was free,
  and its free sectors counted only up to the disk's usable bytes. A full log also refused the deletions themselves.
- **Fix:** below 32 MiB of usable space, `DiskSpace.reclaimSpace` runs once deleted values and free sectors reach a quarter of it. It does a checkpoint, shortens the log
  by what that held, and compacts the database by up to 32 MiB. It may borrow the repair reserve, and restores it first. Free sectors count in full, except those that a compaction could not return.
  A commit that deletes more than it writes may use the log's reserve.
- **Compaction** moves the last nodes to free sectors. Scattered deletions leave gaps that no node fits, so it then vacates the sparsest range first. Each step is an ordinary transaction.
- **Rejected:** only counting the free sectors. A chunk file cannot use them, nor can a large note if they are scattered.
- **Cost:** no I/O above 32 MiB, and no format changed. Below it, deleting a random 20% or 40% of 24 MiB returned 55 to 89% of the deleted bytes.
  The worst case, notes of 1 to 5 kB, read and wrote 445 MB, which includes filling the store.
- **Test:** `SpaceReclamationTest`, which also cuts the power at each step, `NearlyFullDiskTest` and `EvictionSpaceTest`.
