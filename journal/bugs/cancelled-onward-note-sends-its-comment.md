# A cancelled onward note still sent its comment

**Found by** a tester, on separate processes. The wrong recipient got the comment, and the resend lacked it.

**Cause.** The comment is a note of its own, which recalls and resends ignored.

**Fix.** It is cancelled or retracted with its note, and follows that note's resend.

**Test.** `OnwardUpdateTest.commentIsRecalledAndResentWithItsNote`.
