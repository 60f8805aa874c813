# A note was `confirmed` with one copy

- **Found:** by a tester. A member deleted her damaged entry, met the colleague with the only copy, and signed a second receipt.
- **Cause:** `SharedEntries.recordReplication` counted any own tombstone, but [this deletion is local](deleted-damaged-entry-erases-note.md).
- **Fix:** The tombstone of a local deletion counts only once a member deletes the note for all.
- **Cost:** In a facility with two members, such a note ends `unconfirmed`.
- **Test:** `DamagedEntryDeletionTest.locallyDeletedEntryDoesNotConfirmReplication`.
