# An uncalculated total refuses the register

A tester put a sum under an ignored column, which release 0.4.0 accepted.

**Cause.** The mark for an [uncalculated formula](uncalculated-formula-ends-membership.md) made its row count as a device.

**Fix.** A failed formula in an ignored column leaves its row blank. Other values there still count, since such a row
may be a worker whose id was erased.

**Cost.** None.

**Test.** `SyncCommandTest.totalUnderAnIgnoredColumnIsNoDevice`.
