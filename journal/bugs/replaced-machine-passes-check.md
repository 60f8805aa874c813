# `check` passed a run that had lost a machine's history

A tester replaced a machine whose devices each had an earlier `disk_wipe` in `faults.csv`. `check` gave `PASSED`, or `FAILED` if their notes had been shown.

**Cause.** The checker recognized a replaced machine only by a first commit that was a fence with no declared fault.

**Fix.** A replayer that joined with empty disks records `HistoryLost` for each device, at every start. The inference remains for the histories of earlier releases.

**Cost.** One new history record.

**Tests.** `MissingHistoryTest.reportsAReplacedMachineWhoseDeviceHadAnEarlierDiskFault`, `MachineNeighborTest.replacedMachineRecordsTheLossOfItsHistory`.
