# A phone on 0.4.0 lost a correction's assignment

**Found by** a tester. An upgraded publisher corrected an assigned chart and withdrew the faulty version. A phone on 0.4.0 showed
the correction as unassigned.

**Cause.** [An inherited assignment is not signed](new-version-drops-concurrent-assignment.md), and 0.4.0 passes none through a
withdrawn version.

**Fix.** A withdrawal restates the villages of each later live version. Release 0.4.0 applies that as an assignment. This release
ignores it, so a concurrent change still applies.

**Cost.** One entry for each such version. A phone on 0.4.0 still loses the assignment if the predecessor expires, or if a
publisher on 0.4.0 withdraws it.

**Test.** `PublisherLogsTest.withdrawalRestatesTheAssignmentOfTheNextVersionWithoutBlockingAConcurrentChange`.
