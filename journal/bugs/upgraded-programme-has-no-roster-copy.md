# An outdated restore was accepted until an upgraded programme's first change

**Found by** a tester. A backup of a programme of 0.4.0 enrolled a device at a used index.

**Cause.** Only a save wrote `RosterCopy`.

**Fix.** Opening or pushing the programme writes it too, if the roster is valid and the copy has no other entry.

**Cost.** None. A restore before this release first opens the programme leaves no trace, except on the devices.

**Test.** `RosterCopyTest.programOfAnEarlierReleaseGetsItsCopyWhenItIsOpened`.
