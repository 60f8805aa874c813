# A restore loses an invitation that was issued after the backup

**Found by** a review of the known issues. After the restore, the printed code is refused as unknown.

**Cause.** Only `invitations.json` has the codes. The state directory has digests of the corrected and cancelled ones.

**No safe fix exists.** Take two runs in which this laptop invites a worker and later restores an earlier backup. In one, a second laptop
cancels the code in between, because the card was stolen. The restore erases the only record of that, so this laptop's files are equal in both.
Restoring the code from the state directory would therefore admit the thief, whereas a lost code is refused, and can be issued again.

**Test.** `InviteCommandTest.restoreLosesNoLaterInvitation` is expected to fail.
