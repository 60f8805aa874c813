# A failing withdrawal notice held back the others

**Found by** a review.

**Symptom.** While one `form_withdrawal` got 500, those of later entries waited for the next accepted entry.

**Cause.** Each pass between retries stopped at the same notice, and none ran while a notice was being retried.

**Fix.** `InterimWithdrawals` remembers the answers. A pass still stops at its first failure, which bounds the posts
during an outage, and the next one continues after it.

**Cost.** Each failing notice delays the next by one retry interval, which is up to a minute.
An accepted notice is posted once more, under its key, when the failing one recovers.

**Test.** `ForwarderFollowUpTest.failingWithdrawalsHoldBackNoOther`
