# Mark unread marked a new note as read

A tester saw it in a browser: a mouse click on Mark unread of a follow-up that had just arrived left it read.

**Cause.** The same click also counted as a touch of the screen, which marks the notes in view.

**Fix.** That button is no such touch.

**Cost.** None.

**Test.** `OpenNoteTest.markUnreadOnANoteThatHasJustArrivedDoesNotMarkItRead`.
