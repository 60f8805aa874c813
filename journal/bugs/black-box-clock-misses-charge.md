# The black box missed a device's clock across a charge

Two overloaded runs of `BlackBoxIT`'s plan, with every write confirmed by wall second 83, ended with one violation:
`v0-2` had no `RecoveryEnded` event.

**Cause.** The test's error. It reads a device's clock from the countdown to its next charge, and counted nothing for two polls
between which the countdown rose. `v0-2` is charged in the scenario's idle tail, which a lagging cluster covers between
two polls. Its clock then stayed at second 105, before the recovery's end at 110.

**Fix.** Across a charge, the test counts the countdown that remained. That is still a lower bound, and a later clock only
brings the deadlines forward. No rule, limit or seed changed.

**Cost.** None. A cluster that has not ended the recovery by wall second 315 can still exit between two polls, and fail the same way.

**Test.** `OutcomeDeadlineTest`.
