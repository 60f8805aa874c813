# A withdrawal is attributed to the wrong publisher

**Found by** a tester. A name that another publisher's withdrawal had ended showed its own publisher, and no
reason.

**Cause.** The overridden listing was reported as the withdrawal.

**Fix.** The listing, the notice and the refusal report the statement that withdrew the title.

**Cost.** None.

**Test.** `VersionChainTest.listingThatAWithdrawalEndedUnknowinglyReportsThatWithdrawal`
