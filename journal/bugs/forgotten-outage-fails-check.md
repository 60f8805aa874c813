# A killed replayer forgot a device's outage

A tester killed a replayer while a host was paused, and `check` reported a late expiry.

**Cause.** An outage reaches the history when it ends, and its start was not in the checkpoint.

**Fix.** The checkpoint has the start of each open outage.

**Cost.** One checkpoint field.

**Test.** `ReplayerRecoveryTest.outageContinuesAcrossARestart`.
