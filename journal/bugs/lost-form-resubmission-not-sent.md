# A form that was lost with a facility's only member could not be sent again from a phone

**Found by** a tester. The member's store was wiped, and the sender showed `loss_suspected`. Resubmitting the form got 201
and saved nothing. The app had no **Send again**, and said that one phone had the note.

**Cause.** Both took every `delivered` note for safe.

**Fix.** A `loss_suspected` note counts as failed for a resubmission, and the app offers to send it again. The warning for
a facility's only member says that the note may be lost.

**Cost.** If the facility still has the note, it gets a second entry, with `repeat_of`.

**Test.** `DeletedSubmissionTest.formThatWasLostWithAFacilitysOnlyMemberIsSentAgainOnce` and `LostNoteScreenTest`.
