# An unfinished reply left its form

A tester saw it in a browser: another note joined the conversation, and after a reload the reply form was empty.

**Cause.** The form always opened the draft of the opened or latest note.

**Fix.** It prefers a note of the conversation that has a draft.

**Cost.** One call when a conversation opens.

**Test.** `OpenNoteTest.unfinishedReplyStaysInItsFormWhenAnotherNoteJoins`.
