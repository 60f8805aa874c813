# A correction went onward twice, unmarked

**Found by** a tester, on separate processes. Two members who had not met each sent it.

**Cause.** The hospital did not compare their copies.

**Fix.** Copies with one version and round are repeats ([the design](../onward-referrals.md#versions-across-members)). Both still travel, since neither member can wait for the other.

**Test.** `OnwardModelTest`.
