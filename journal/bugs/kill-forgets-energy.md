# A killed replayer forgot its last second of energy

A review of [resume-forgets-energy](resume-forgets-energy.md) found it, and a test showed it. One wall second of an
unpaced run can be days.

**Cause.** Ledgers reached the disk only with the checkpoint, once a second.

**Fix.** Ahead of a step, the replayer appends the device's state to a log beside the checkpoint. At first it
[omitted most steps](resumed-clock-hides-erased-notes.md). Each entry carries the history since the previous one, so a
state is never recovered without the charge periods that it has closed.

**Cost.** One write for each step, which is [now synced](power-loss-cuts-replay-log.md).
Energy since a device's last hourly state counts as
transfer energy, and its silence in that time is not counted.

**Test.** `ReplayerRecoveryTest.spentEnergySurvivesAKillBeforeThePeriodicCheckpoint` and
`ledgerAndItsHistorySurviveTwoKillsAndATornLog`.
