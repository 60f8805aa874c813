# A restore applied a correction that another laptop had superseded

**Found by** a tester. One laptop added an invited worker to a clinic, and a second removed her. After a restore on the first,
she enrolled as a member and got a referral. It was a regression from [keeping corrections](restore-reverts-open-invitation.md).

**Cause.** Only this user's own saves updated a stored correction.

**Fix.** Reading an invitation of a higher revision updates it too.

**Cost.** A command that only reads invitations can write to the state directory, without the programme's lock.

**Still open.** If the first laptop never read the later revision, it applies its own correction. Its files are then the same
as if no second laptop existed, where that correction must be kept.

**Test.** `InviteCommandTest.restoreAppliesNoCorrectionThatThisMachineHasSeenSuperseded`, and
`restoreAppliesNoCorrectionThatWasSupersededUnread`, which is expected to fail.
