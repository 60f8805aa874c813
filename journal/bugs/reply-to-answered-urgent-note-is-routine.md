# A second reply to an urgent note went as routine

**Found by** a tester.

**Symptom.** A correction typed below an opened urgent note answered a routine follow-up instead.

**Cause.** Once the opened note was answered, the form changed to any later unanswered note.

**Fix.** A routine note never takes the form of an urgent one. Of the notes that were there at the opening, only an
urgent one does.

**Cost.** To answer a routine follow-up of an urgent note, open it.

**Test.** `ReplyFormTest.secondReplyToAnOpenedUrgentNoteIgnoresARoutineFollowUp`
