# A wipe made the forwarder post the notes before `--after`

**Found by** a tester.

**Symptom.** A wiped member copied her inbox again, and the webhook got the skipped notes.

**Cause.** A skip held only at the index for which it was recorded.

**Fix.** It ends only for an entry with `accepted_from`.

**Cost.** None.

**Test.** `ForwarderHistoryTest.notesThatAWipedMemberCopiesAgainStaySkippedAndHandled`
