# A restored publisher could not confirm her own title

A tester withdrew a title, restored the publisher before any contact, and published it again. It stayed `unconfirmed`.

**Cause.** Only the withdrawal's return removed the title from the counter, and no device had it.

**Fix.** A publication with `reinstate` removes it too. A plain one does not, so that publishing a directory again
confirms no withdrawn form.

**Cost.** None.

**Test.** `ConfirmationTest.ownReinstatementConfirmsATitleWhoseWithdrawalIsForgotten`.
