# A correction made on another laptop was undone

**Found by** a tester. A worker whom a second laptop had removed from a clinic was enrolled as its member, and got its
referral. A read-only state directory had the same effect. It was a regression from [keeping corrections](restore-reverts-open-invitation.md).

**Cause.** Any details that were in this user's history counted as restored, even if someone had returned to them later.

**Fix.** Each invitation has a `revision`, and a correction applies only to a lower one. A revision is at least the Unix time
of its change, so that it exceeds those that a restore has lost.

**Cost.** One more field in `invitations.json`. If two branches of that file each changed an invitation, the laptops' clocks select one.

**Test.** `InviteCommandTest.correctionThatThisMachineDidNotRecordStays`.
