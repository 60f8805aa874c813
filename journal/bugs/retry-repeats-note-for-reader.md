# A cursor reader got a retried note twice

**Found by** a tester.

**Symptom.** A note that was retried for a forwarder was printed again. So was each note that a wiped member copied
again.

**Cause.** The cursor had only indexes, and dropped a second entry only if the first had lost its body.

**Fix.** The cursor has the ranges of handled sequences for each stream, and passes on no note twice. An earlier cursor
learns them from one scan of the inbox.

**Cost.** About 50 bytes of cursor for each stream, and 12 for each gap.

**Test.** `ForwarderModelTest`, `ForwarderHistoryTest.notesThatAWipedMemberCopiesAgainStaySkippedAndHandled`
