# Older versions stay withdrawn after another publisher's reinstatement

**Found by** a tester. A request for version 1 failed and its holder got a notice, although version 2 was live
again.

**Cause.** The chain preferred the first publisher's withdrawn listing to a live one.

**Fix.** A withdrawn name ends the chain only if its title has no live or replaced listing.

**Cost.** None.

**Test.** `VersionChainTest.chainEndsAtAnotherPublishersReinstatement`
