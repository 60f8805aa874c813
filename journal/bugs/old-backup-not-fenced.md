# A backup of release 0.3.0 was not fenced on a new machine

A tester started the backup from before an upgrade on a new machine, and a carried note was shown a second time.

**Cause.** `Kernel.isCounterLost` exempted stores of format 1, so that they could move without their counter.

**Fix.** The exemption is gone.

**Cost.** A directory of 0.3.0 that is upgraded without its counter is fenced, like any other. An upgrade in place is
not.

**Test.** `DeviceTest.format1BackupOnANewMachineIsFenced`.
