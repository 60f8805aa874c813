# The resend of a deleted note arrived without `repeat_of`

**Found by** a tester, as a regression of [another fix](lost-form-resubmission-not-sent.md). A worker deleted a `loss_suspected`
form that the facility still had, and submitted it again. The facility got two unlinked referrals. Other answers under the same
`instanceID` also got 201 instead of 409.

**Cause.** A resend takes the request digest from its original's envelope, which deletion erases. A suspected loss counted as
a failure, and a failed form's content is not compared.

**Fix.** The tombstone keeps the request digest, and an unchanged resend inherits it. A `loss_suspected` form is compared
like any delivered one before it is sent again.

**Cost.** Optional tag 28 of an outbox row, with 8 bytes of digest. A note that 0.4.0 deleted lacks it, so its resend is not linked.

**Test.** `DeletedSubmissionTest.resendOfADeletedFormIsARepeatOnlyIfItIsUnchanged` and `changedFormIsRefusedWhileItsLossIsSuspected`.
