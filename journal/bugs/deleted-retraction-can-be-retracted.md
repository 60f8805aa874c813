# A deleted retraction could be retracted

**Found.** A tester deleted a delivered retraction and retracted it. The answer was 200 instead of 409.

**Cause.** `NoteRecalls.isRetraction` read the content, which was erased.

**Fix.** It falls back on the [tombstone's field mask](resend-of-deleted-note-drops-attachments.md).

**Cost.** None more. A retraction that 0.4.0 deleted has no mask, and can still be retracted.

**Test.** `ResendTest.deletedRetractionIsNeitherRetractedNorResentAsAnOrdinaryNote`.
