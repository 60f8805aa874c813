# A revoked publisher's earlier titles are refused from release 0.4.0

**Found by** a tester. Neither a card nor a peer of that release could deliver them.

**Cause.** A page without a release time was dated at its arrival.

**Fix.** Such a page from a relay counts as earlier than any revocation, as it does once that relay has upgraded.

**Cost.** A relay on 0.4.0 [also passes on later entries](upgrade-accepts-revoked-publishers-entries.md).

**Test.** `RevokedPublisherTest.earlierTitlesAreAcceptedFromARelayWithoutReleaseTimes`
