# A replacement during a host's outage fails a replay

**Found by.** A tester.

**Symptom.** `check` reported a fence with no disk fault.

**Cause.** Overdue operations booted the identity of the request's time, so the replacement ran on its predecessor's
store.

**Fix.** Operations that precede a pending replacement get the identity and roster from before it.

**Cost.** None.

**Test.** `HandsetTest.overdueOperationsRunOnTheHandsetThatAwaitsItsReplacement`.
