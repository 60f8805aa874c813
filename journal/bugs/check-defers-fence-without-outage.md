# `check` accepted a deferred fence without an outage

**Found by** a review: `DeviceScanner.hasDeferredDiskFault` excused more than its Javadoc said.

**Cause.** It applied to any fence with the time of an earlier commit, even if the device had not been down.

**Fix.** It applies only at the time at which a recorded crash ends.

**Cost.** None.

**Test.** `DurabilityCheckTest.detectsAFenceBehindACommitWithoutAnOutage`.
