# A new member's earlier wipe raises a false loss warning

A tester wiped a device, and added it to a facility eleven days later. A `single_member` note from the day of the wipe became
`loss_suspected`, although both members had it. Deleting the note does not end the warning.

**Cause.** `ResetNotices.applyMemberFence` applies a fence to the device's present facilities. The roster does not say when
she joined.

**Attempt, undone.** A fence was ignored if the device was no member when the note was saved, and all members of that time
remained. That ended the false warning, but hid a real loss: a member joins, copies the note, both are wiped, and the sender
hears only of the later member. The sender cannot tell the two histories apart without a date of joining, and a missed
warning is worse than a false one. The warning outlasts a deletion so that a lost form can be submitted again.

**Test.** `SoleMemberTest.wipeBeforeADevicesMembershipGivesNoWarning` is expected to fail.
`wipeOfALaterMemberWarnsWithoutNewsOfTheFirst` failed with the attempt.
