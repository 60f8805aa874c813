# A restored destination showed a delivered note again

**Found by.** A tester.

**Symptom.** After a trial of a clinic's backup, and then a real restore, the clinic showed a note a second time although
its sender reported it as `delivered`.

**Cause.** The receipt of a note's first form leaves its readdressed form in the buffer. At the next fence, the sender took
that form's never having left as proof that the note was never shown.

**Fix.** A delivered note is not readdressed. The new stream does not wait for it, so there is no gap.

**Cost.** None. Its attachments wait for the destination's request, as those of any delivered note do.

**Test.** `ReaddressedRepeatTest.deliveredNoteIsNotReaddressedToARestoredDestination`.
