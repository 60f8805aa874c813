# An onward correction to an alias froze the clinic's device

**Found by** a tester, on separate processes. It sent copies without end inside one step, also after a restart.

**Cause.** The pass looked for a copy to the old index, and each copy went to the facility's.

**Fix.** Notes are grouped by the index that their destination has now.

**Test.** `OnwardUpdateTest.correctionFollowsOnceToADeviceThatHasBecomeAnAlias`.
