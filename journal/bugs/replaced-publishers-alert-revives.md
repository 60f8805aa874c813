# A restore revives a replaced publisher's withdrawn alert

A tester restored a phone, which then met a peer that lacked the withdrawal, and showed the alert with no mark.

**Cause.** `WithdrawnTitles` ignored every withdrawal by a revoked or replaced signer, since it might be a thief's.

**Fix.** The counter has the date at which each withdrawal left its signer. One from before the signer's cutoff counts,
and one that a load discards leaves the record. Titles follow the same rule.

**Cost.** 6 bytes for each, so the record has 960 bytes instead of 512.

**Test.** `AlertTest.forgottenWithdrawalOfAReplacedPublisherLeavesItsAlertUnconfirmed`, and for the opposite case
`RevokedPublisherTest.forgottenWithdrawalByAThiefLeavesNoTitleUnconfirmed`.
