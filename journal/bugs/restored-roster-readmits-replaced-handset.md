# An edit in a restored programme readmitted a replaced handset

**Found by** a tester. A note was delivered to the lost handset, and the new one was told that it is withdrawn.

**Cause.** The edit had the old handset's generation at a higher version, and the latest entry wins.

**Failed attempt.** Devices ignored an entry that lowered a device's generation. They thus ignored a restored programme's
revocation too, and still took a second replacement of equal generation for an edit. It was reverted.

**Fix on the same machine.** The programme [refuses to change an outdated roster](restored-roster-reattributes-referrals.md).
The tester's case stops at that refusal.

**Test.** `LongerBranchTest.editOfTheOldHandsetUndoesNoReplacement`, expected to fail.
