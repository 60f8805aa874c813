# A later withdrawal of a form was not posted

**Found by** a review of the documented limits.

**Symptom.** A webhook got no `form_withdrawal` for a submission that was forwarded before the withdrawal.

**Cause.** The form was checked only when the submission was posted.

**Fix.** The cursor records the withdrawn forms that it has reported. A new one starts a review of the whole inbox.

**Cost.** One pass over the inbox for each withdrawal, which repeats the posts of earlier withdrawals under their keys.

**Test.** `WebhookTest.withdrawnFormIsReportedInASeparatePayloadAndInTheArchive`
