# A phone on 0.4.0 lost a correction's assignment

**Found by** a tester. An upgraded publisher corrected an assigned chart and withdrew the faulty version. A phone on 0.4.0 showed
the correction as unassigned.

**Cause.** [An inherited assignment is not signed](new-version-drops-concurrent-assignment.md), and 0.4.0 passes none through a
withdrawn version.

**Fix.** A withdrawal restates the villages of each later live version. Release 0.4.0 applies that as an assignment. This release
ignores it, so a concurrent change still applies.

A tester found that the restatement's revision tied with or beat a concurrent assignment under 0.4.0. It now has revision 0, and
is signed only for a version that no assignment names.

**Cost.** One entry for each such version. A phone on 0.4.0 still loses the assignment if the predecessor expires, or is withdrawn
by a publisher who runs 0.4.0 or lacks the correction. Restating at each publication was rejected: that phone would then keep the
restated villages after a concurrent change or a rollback.

**Test.** `PublisherLogsTest.withdrawalRestatesTheAssignmentOfTheNextVersionWithoutBlockingAConcurrentChange`.
