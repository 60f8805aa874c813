# A retraction did not reach the member behind a hub

- **Found:** by a tester, on real nodes. The worker had a link to one member, and a path through a hub to the other, who kept the referral unmarked.
- **Cause:** the live path to a facility was that to its nearest member, who already had the note.
- **Fix:** a delivered copy prefers a path to a member whom its receipt does not name. A body in transit, which a sender with no spare token uses, still goes to the nearest.
- **Cost:** one more copy along that path.
- **Test:** `DeliveredCopyTest.copyFollowsALivePathToTheOtherMemberAlthoughTheHolderIsNearer`.
