# A refused notice was never posted again

**Found by** a tester.

**Symptom.** A webhook answered 400 to a `form_withdrawal` and to a deleted retraction, and never got either.

**Cause.** A notice has no mark, so its refusal was only logged.

**Fix.** The cursor keeps refused notices. `NoticeSender` posts them at each start and every hour.

**Cost.** A receiver that always refuses a kind gets those posts every hour.

**Test.** `ForwarderFollowUpTest.refusedWithdrawalIsPostedAgainUntilItIsAccepted`
