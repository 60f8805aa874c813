# Files for a form that 0.3.0 had delivered were dropped

**Found by** a tester.

**Symptom.** After the upgrade, the rest of a split submission got 201 and was saved nowhere.

**Cause.** 0.3.0 deleted a delivered note's content, and `Submission.completeNote` added nothing to a note without
content, yet reported success.

**Fix.** Unless the request has that note's digest, it is saved as a new note. The same holds for a file that comes
after the note's lifetime, and for a form whose note damage has removed.

**Cost.** The destination shows the form's text a second time, now with its files.

**Test.** `OpenRosaTest.fileForADeliveredNoteWithoutStoredContentIsSent`
