# An expired invitation prevented a village's rename

**Found by** a tester. `sync` moved the workers to a new village, without its alerts and assignments.

**Cause.** [Expired invitations kept the old name in use](move-rewrites-expired-invitation.md), even if the register had dropped them.

**Fix.** An expired invitation without a row neither prevents a rename nor takes the new name, unless it is a [replacement](expired-replacement-reverts-village-rename.md).

**Cost.** Renewing it needs `--village`, or it brings the old name back.

**Test.** `InviteCommandTest.expiredInvitationWithoutARowPreventsNoRename`.
