# An uncalculated total refuses the register

A tester put a sum under an ignored column, which release 0.4.0 accepted.

**Cause.** From reading: the mark for an [uncalculated formula](uncalculated-formula-ends-membership.md) makes its row
count as a device.

**Fix.** None was tried.

**Test.** `SyncCommandTest.totalUnderAnIgnoredColumnIsNoDevice`, which is expected to fail.
