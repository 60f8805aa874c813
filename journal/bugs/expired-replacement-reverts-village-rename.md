# A replacement enrolled in its village's former name

**Found by** a tester. It was a regression from [keeping a replacement's details](renewed-replacement-drops-facility.md).

**Cause.** A rename left the old name in an expired invitation without a row, and `invite --replace` preferred it to the roster's.

**Fix.** An expired replacement follows the rename, as its predecessor does.

**Cost.** None.

**Test.** `SyncCommandTest.expiredReplacementFollowsItsVillagesRename`.
