# A repeated revocation counted as a fork

A tester restored `roster.bin`, repeated the lost revocation, and had every `push` refused.

**Cause.** [The fork check](push-ignores-forked-roster.md) compared bytes, and a revocation carries its signing time.

**Fix.** It compares the member, its key and the settings.

**Cost.** None.

**Test.** `RosterPushTest.repeatedRevocationIsNoFork`.
