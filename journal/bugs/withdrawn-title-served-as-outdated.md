# A withdrawn chart is served as outdated

**Found by** a tester. Its content got 200 on a phone that had the withdrawal.

**Cause.** A withdrawal overrode only live listings, and another publisher's replaced one kept the copy.

**Fix.** A listing whose signer did not know of the withdrawal keeps no copy.

**Cost.** None.

**Test.** `VersionChainTest.withdrawalDeletesACopyThatIsOutdatedUnderAnUnknownListing`
