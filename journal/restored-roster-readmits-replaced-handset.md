# An edit in a restored programme readmitted a replaced handset

**Found by** a tester. A note was delivered to the lost handset, and the new one was told that it is withdrawn.

**Cause.** The edit had the old handset's generation at a higher version, and the latest entry won.

**Fix.** An entry that lowers a device's generation is [not in force](restored-roster-reattributes-referrals.md).

**Cost.** That edit misses the devices that have the replacement.

**Test.** `LongerBranchTest.editOfTheOldHandsetUndoesNoReplacement`.
