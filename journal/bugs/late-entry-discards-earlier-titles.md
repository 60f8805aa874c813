# One late entry deletes a revoked publisher's earlier titles

**Found by** a tester. A second-hop holder lost an assigned chart when it heard of the revocation.

**Cause.** A relay sent a whole page with its latest release time, so the receiver discarded all of it.

**Fix.** A relay sends each part that it received as a page of its own, with that part's time and signature.

**Cost.** About 90 bytes and one signature verification for each further part, in sessions and on cards.

**Test.** `RevokedPublisherTest.secondHopKeepsEarlierTitlesOfAPageWithLaterEntries`
