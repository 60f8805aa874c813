# A removal from a facility became void with no conflict

- **Found:** by a tester. The removed nurse read later referrals, and nothing said so.
- **Cause:** only void withdrawals of handsets were listed.
- **Fix:** the conflict `void_removal` lasts until the removal is repeated or the facility is kept. `DelegationTest.notesForAVoidKeyReachTheMembers` has such a removal, and now expects exactly that conflict.
- **Cost:** none.
- **Test:** `LaptopConflictTest.voidRemovalIsAConflictUntilItIsRepeatedOrTheMembersAreKept`.
