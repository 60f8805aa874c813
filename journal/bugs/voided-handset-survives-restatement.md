# A void enrolment kept working once headquarters had countersigned it

- **Found:** by a tester. The thief's phone read new referrals after `laptop revoke --void`.
- **Cause:** an entry states the whole of its index, so any later one of the programme's key repeated the handset or the membership.
- **Fix:** `VoidRepair` revokes each handset whose first entry is void, and removes each member whom no valid entry added, at the revocation and at
  every merge. Voiding the repetition instead would not reach devices of 0.5.0.
- **Cost:** A name or village that was repeated stays.
- **Test:** `LaptopMergeTest.voidHandsetAndMembershipEndAlthoughCountersigned`.
