# A returning member never forwarded some photos

**Found by** a tester.

**Symptom.** A member copied 400 notes after their lifetime. The webhook got only 256 of their photos.

**Cause.** The photos were listed as expired while they were copied, and the cursor kept [only 256 such
entries](late-attachment-not-forwarded.md).

**Fix.** That limit is gone. A first version reviewed such entries only after each long poll and then paused, which
posted 231 photos in 30 s. A review that finds files is now followed by the next without a pause.

**Cost.** None beyond that fix.

**Test.** `InboxCursorTest.everyEntryWithExpiredAttachmentsStaysTracked`
