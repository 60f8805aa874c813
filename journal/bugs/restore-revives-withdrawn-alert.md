# A restore revives a withdrawn alert

**Found by.** A tester.

**Symptom.** The alert was `active`, with no mark.

**Cause.** Alerts ignored the catalog's confirmation, and the counter named only withdrawn titles.

**Fix.** An active alert is `unconfirmed` while the catalog is, and while the counter names its withdrawal. Showing it
as withdrawn would mislead a restored publisher whose withdrawal never left.

**Cost.** Alerts share the counter's record of about 70 withdrawals with titles. Such an alert may still ring.

**Test.** `AlertTest.restoredAlertIsUnconfirmedUntilItsForgottenWithdrawalReturns`.
