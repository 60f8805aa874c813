# A restore applied a correction that another laptop had superseded

**Found by** a tester. One laptop added an invited worker to a clinic, and a second removed her. After a restore on the first,
she enrolled as a member and got a referral. It was a regression from [keeping corrections](restore-reverts-open-invitation.md).

**Cause.** Only this user's own saves updated a stored correction.

**Fix.** A command that edits the same directory updates it too, when it finds an invitation of a higher revision.

**Cost.** Such a command can write to the state directory. At first every read did, which
[lost a correction](unlocked-read-loses-correction.md) and [expired a code](reading-another-copy-expires-code.md).

**Still open.** If the first laptop ran no such command after the later revision, it applies its own correction. Its files are then the same
as if no second laptop existed, where that correction must be kept.

**Test.** `InviteCommandTest.restoreAppliesNoCorrectionThatThisMachineHasSeenSuperseded`, and
`restoreAppliesNoCorrectionThatWasSupersededUnread`, which is expected to fail.
