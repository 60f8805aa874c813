# Withdrawal notices waited behind a failing last entry

**Found by** a review.

**Symptom.** While the last entry got 500, no `form_withdrawal` was posted.

**Cause.** Only late files were sent between its retries.

**Fix.** New withdrawals and refused notices get one attempt there too. A withdrawal counts as reported only once all of
its notices are answered.

**Cost.** None. [A notice that fails too](failing-notice-delays-others.md) has its own fix.

**Test.** `ForwarderFollowUpTest.withdrawalIsPostedWhileTheLastEntryKeepsFailing`
