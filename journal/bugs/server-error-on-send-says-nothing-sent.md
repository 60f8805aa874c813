# Discard said that nothing was sent after an error that followed a saved note

**Found by** a tester's reading of the code. A test showed it with a proxy that answers 502 after the device has saved
the note, and with a failure of the call that then reads the note's state.

**Cause.** Every error but a lost answer or 503 cleared the draft's `attempted` flag.

**Fix.** Only a 4xx or 507 answer to the post itself clears it.

**Cost.** After a 500 that saved nothing, the form says that the note may not be saved, instead of the general error.

**Test.** `ComposeScreenTest.discardWarnsAfterAnErrorThatMayFollowASavedNote`
