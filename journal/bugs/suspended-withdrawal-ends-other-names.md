# A thief's suspended withdrawal still ended a title's other names

- **Found:** by a tester. The clinic had reinstated shared media for one form. After the cut the other form stayed unlisted.
- **Cause:** the reinstatement repeats the count of withdrawals, and a higher count ended every other listing.
- **Fix:** a count implies nothing if all the withdrawals that its signer alone knew are suspended. A suspended listing is no longer awaited as missing either.
- **Cost:** none. A device on an earlier release still lists the other names as withdrawn.
- **Test:** `RevokedPublisherTest.suspendedWithdrawalEndsNoOtherNameOfAReinstatedTitle`.
