# A withdrawal's notification did not open the alerts

Found by a review that read the app against Android's source and reference. It was not seen on a handset.

Tapping it opened the app on its previous screen.

**Cause.** `WebApp.VIEW_FRAGMENT` rejected the suffix `-withdrawn`.

**Fix.** The pattern accepts it.

**Cost.** None.

**Test.** `WebAppTest.notificationOfAWithdrawalOpensTheAlerts`.
