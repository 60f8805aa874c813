# Resuming turned `EXHAUSTED` into `PASSED`

A tester interrupted a run on day 7 whose delegated radio was empty on day 1.

**Cause.** That of [resume-forgets-energy](resume-forgets-energy.md): the exhausted time is in the same ledger.

**Fix.** The same. A replayer also saves a checkpoint before its first step with an empty battery, since an unpaced
run can cover days between two periodic ones. The tester's case gave `EXHAUSTED` with the fix; it no longer
applies, because a full disk no longer drains a battery.

**Cost.** One more checkpoint. A silent radio's exhaustion that lies wholly after its last hourly state before a
kill is still missed.

**Test.** `ReplayerRecoveryTest.reclaimedDeviceKeepsTheExhaustionThatItsArbiterReported` and
`emptyBatterySurvivesAKillBeforeThePeriodicCheckpoint`.
