# A withdrawal of a title that seems expired does nothing

**Found by** a tester. It got 200, and the title stayed live because another publisher had extended it.

**Cause.** Nothing was signed for an expired listing.

**Fix.** An expired listing is withdrawn like any other.

**Cost.** None.

**Test.** `VersionChainTest.outdatedCopyOutlivesAnExpiredSuccessorUntilThatIsWithdrawn`
