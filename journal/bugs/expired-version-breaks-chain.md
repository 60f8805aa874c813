# An expired version breaks the chain

**Found by** a tester. A request for version 1 failed although version 3 was live, and its holder got no notice of
that one's withdrawal.

**Cause.** The chain followed only listings in the state `replaced`, which expiry overwrites.

**Fix.** It follows the stated successor in any state. An outdated copy also outlives an expired successor, and an
expired title can be withdrawn, which tells its former holders.

**Cost.** Such a copy takes space until it expires or is withdrawn or removed.

**Test.** `VersionChainTest.requestAndNoticeFollowAnExpiredIntermediateVersion` and
`outdatedCopyOutlivesAnExpiredSuccessorUntilThatIsWithdrawn`
