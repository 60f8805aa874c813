# A refused photo made the app say that its note was absent

**Found by** a tester.

**Symptom.** The records system had the note, and the app said "it is not there".

**Cause.** One text served the refusals of notes and of files.

**Fix.** It says that the note or one of its files was refused. The reason names the file.

**Cost.** None.

**Test.** `OpenNoteTest.refusedPhotoDoesNotSayThatItsNoteIsAbsent`
