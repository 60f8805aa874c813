# A cursor made with --after skipped notes after a restore

**Found by** a tester.

**Symptom.** After a restore, new notes with indexes up to the initial one were never forwarded.

**Cause.** The initial position was saved without its epoch, so the device could not tell that it was gone.

**Fix.** The position takes the epoch of the skipped entry with its index, also when an existing cursor file is read.

**Cost.** None.

**Test.** `InboxReaderTest.cursorWithAnInitialIndexSkipsNothingAfterAWipe`
