# A new version discards a concurrent assignment

**Found by** a tester. A village that another publisher had added out of range never got the new version.

**Cause.** The publisher signed the inherited villages as the new version's own assignment.

**Fix.** Only a change is signed. `AssignmentIndex` applies each assignment to the versions that replace its title
later or concurrently, unless another supersedes it.

**Cost.** A phone on release 0.4.0 gives a new version the villages of all its unexpired predecessors, so it may
fetch too much, or lose the assignment when the assigned version expires.

**Test.** `InheritanceTest.newVersionTakesAConcurrentChangeOfTheAssignment`
