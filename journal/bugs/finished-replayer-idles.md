# A replayer waited for a neighbor that had finished and exited

A review of the synchronization found it, and two tests showed it. The wait lasts until the outage window covers the
run: about 6 minutes by default, and 10 more on a machine that resumed.

**Cause.** A replayer exited once its neighbors had said that they were done, even if one was unreachable and had not
been told the same. A replayer also said so before its last checkpoint, so a kill could set it back to contacts whose
arbiter had gone.

**Fix.** It saves the checkpoint first, and stays until it has sent the news to each neighbor.

**Cost.** A machine that is lost after it finished now delays its neighbors' exit like any other lost machine. One that
is killed between the sending of that news and its next checkpoint still waits; no last message can be confirmed.

**Test.** `ReplayerRecoveryTest.finishedPeerIsAwaitedUntilItIsToldThatThisReplayerIsDone` and
`replayerThatAnnouncedItsEndRestartsAtTheEnd`.
