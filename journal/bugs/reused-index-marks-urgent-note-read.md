# A note that arrived at an open address was marked read

**Found by** a tester.

**Symptom.** After a restore, a tab said that its note was not on the phone. An urgent note then took that index, and
became read with nobody at the screen.

**Cause.** Any refresh of an empty list counted as the user's opening of the note.

**Fix.** Only the screen's first rendering does.

**Cost.** None.

**Test.** `OpenNoteTest.noteThatArrivesAtTheOpenIndexStaysUnread`
