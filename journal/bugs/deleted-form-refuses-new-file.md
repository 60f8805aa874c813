# A deleted form refused its next file

- **Found:** by a tester, on real nodes.
- **Showed:** the worker deleted a delivered note between two requests of one submission. The second got 409 for "other content", and its photo could not be sent.
- **Cause:** the tombstone could not tell a new file from a changed one.
- **Fix:** it also keeps a digest of each file's name. The same answers with a new file are sent as a repeat of the form, and a changed file still gets 409.
- **Cost:** 4 bytes for each file. A tombstone of an earlier release takes a changed file for a new one.
- **Test:** `DeletedSubmissionTest.repeatOfASplitSubmissionSucceedsAfterItsNoteIsDeleted`, which had required the 409.
