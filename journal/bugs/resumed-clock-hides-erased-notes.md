# A resumed run's clock hid erased notes

A review of the [fault tests](wall-time-in-fault-tests.md) found it. A paced run was killed just after 10 saves, and
resumed with an emptied `commit.log`. The verdict was `INCOMPLETE: 0 violations` instead of `FAILED`. 0.4.0 does the same.

**Cause.** The [checkpoint log](kill-forgets-energy.md) omitted steps until they had spent 1 J, so a device could resume
before its last step. Its host normally refuses that, but knew the time only from the erased file. The fence was dated
before the last commits, and `check` took that for a hole in the history.

**Fix.** The replayer logs every step, at any speed.

**Cost.** One write for each step. One day of `tiny` took 132 and 135 CPU seconds on a busy machine, against 133
in two runs before.

**Test.** `ReplayerRecoveryTest.deviceResumesAfterItsLastStepEvenIfThatStepSpentNoEnergy`.
