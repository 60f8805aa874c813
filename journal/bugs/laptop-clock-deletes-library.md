# An early date on the laptop deleted a publisher's titles

**Found by** a tester, who replaced a publisher's handset on a laptop that was a day behind. Every copy of her title went.

**Cause.** The cutoff was the date in the roster entry, which comes from one clock.

**Fix.** The cutoff is the moment at which a device first had the entry, [measured by age clocks](wrong-date-defeats-publisher-revocation.md).
The laptop's uptime can [prove an earlier one](laptop-minutes-behind-deletes-titles.md). A device that refuses a page tells the sender its
cutoff, so that a later `push` in another village does not leave two catalogs. Sending the laptop's present date with
`push` was rejected: the clock may be corrected in between, and a replacement handset needs no push. A first version let
informed devices send the pages that they had kept as undated; one that had heard late would have validated a thief's.

**Cost.** What a stolen publisher hands on between `revoke` and `push` stays valid, if the laptop reboots in between.

**Test.** `RevocationDateTest.earlyDateOfTheAuthorityDeletesNoTitle` and `carrierThatGetsALaterPushLearnsOfTheFirstOne`.
