# A restore revives a replaced publisher's withdrawn alert

A tester restored a phone, which then met a peer that lacked the withdrawal, and showed the alert with no mark.

**Cause.** From reading: `WithdrawnTitles.isSignerEnrolled` ignores every withdrawal of a replaced signer.

**Fix.** None was tried.

**Test.** `AlertTest.forgottenWithdrawalOfAReplacedPublisherLeavesItsAlertUnconfirmed`, which is expected to fail.
