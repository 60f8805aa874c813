# A finished machine left a briefly unreachable peer

A tester found it by reading, and a test confirmed it.

**Cause.** A replayer whose devices were done exited after one failure timeout of a peer's silence, although it may
still arbitrate that peer's stays.

**Fix.** It waits until the outage window covers the rest of the run.

**Cost.** Such a machine ends up to 6.5 minutes after a peer is lost, as the others do.

**Test.** `ReplayerRecoveryTest.unreachablePeerIsAwaitedUntilTheOutageWindowCoversTheRunAndThenSkipped`.
