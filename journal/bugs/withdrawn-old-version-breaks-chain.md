# Withdrawing an old version fails requests for the current one

**Found by** a tester. A request for version 1 was `undeliverable` after version 2 was withdrawn, although version
3 was live.

**Cause.** The withdrawal overwrote version 2's replacement.

**Fix.** A title keeps its covered retractions, and a request follows them. Holders of version 1 still get the
notice and delete their copy, since it may have the same fault.

**Cost.** Heap for each retraction.

**Test.** `VersionChainTest.requestFollowsAVersionThatWasWithdrawnAfterItsReplacement`
