# Repeating `revoke --number` revoked the other worker

- **Found:** by a tester. Both runs printed only the id.
- **Cause:** only the enrolments in force were numbered.
- **Fix:** all are numbered, and the command names the worker.
- **Cost:** the listed numbers can have gaps.
- **Test:** `LaptopCommandTest.commandForAnIdOfTwoWorkersChangesOnlyTheChosenOne`.
