# A reply that was resent for another patient counted as a repeat

- **Found:** by a tester. Retracting the misplaced reply also retracted the corrected one.
- **Cause:** `NoteContent.isRepeatOf` ignored `in_reply_to`.
- **Fix:** It compares that too.
- **Cost:** None.
- **Test:** `ResendTest.resendThatAnswersAnotherNoteIsNoRepeat`.
