# A refused withdrawal was posted after the form was reinstated

**Found by** a tester.

**Symptom.** The webhook flagged a submission that the device did not.

**Cause.** The retry did not check the form again.

**Fix.** It does, and drops the notice. Another withdrawal posts a new one.

**Cost.** None.

**Test.** `ForwarderFollowUpTest.refusedWithdrawalIsNotPostedWhileItsFormIsReinstated`
