# A backup restored on a new machine was not listed as a loss

A tester followed the documented recovery. A delivered note was gone, and `/v1/damage` was empty.

**Cause.** With a lost counter, `Kernel` fenced the device but reported only an empty store.

**Fix.** Every fence at a load is a loss of kind `store`. Waiting for a peer's proof would stay silent wherever no such
peer is met.

**Cost.** A current directory that moves without its counter is listed too, as nothing tells it from a backup. Moving
the counter with it avoids both the fence and the entry.

**Test.** `DeviceTest.backupOnANewMachineIsReportedAsALoss`.
