# On a full disk, a deletion succeeded while the note stayed in the store

A tester deleted a note on a full disk with no repair reserve. The answer was 204, and the encrypted value was still in
`store.db`.

**Cause.** The erasure's checkpoint had no space, and `Eraser` only logged that.

**Fix.** A deletion through the API succeeds only once nothing is left to erase, also after damage has interrupted the
erasure. Otherwise it answers 507 with the code `erasure_pending`. Refusing the commit would have kept the note readable
in the app, and stopped retention. Erasing in place is not crash-safe for small values, which share checksums with other
rows.

**Cost.** This is the one error after which a change is saved.

**Test.** `PendingErasureTest`.
