# A member's note to her facility showed no replies

A tester opened such a note in its writer's inbox. It was Answered, with no reply below it.

**Cause.** The conversation lists it as sent, and the screen looked for a received note.

**Fix.** The screen finds the opened note by its id alone.

**Cost.** None.

**Test.** `FacilityNotesTest.ownNoteToTheFacilityShowsItsRepliesInTheInbox`
