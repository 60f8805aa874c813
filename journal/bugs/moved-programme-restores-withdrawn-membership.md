# After a move, a restore revived a withdrawn membership

**Found by** a tester. It was a regression from [ignoring another copy's revisions](reading-another-copy-expires-code.md).

**Cause.** A correction named the directory's former path, so another laptop's revision never superseded it.

**Fix.** A directory that no longer exists counts as moved.

**Cost.** So does one on an unmounted drive. If a command meanwhile edits a copy in which another laptop replaced a corrected code, that code
expires in the original too. A directory that was copied, and not deleted, is still another copy.

**Test.** `InviteCommandTest.restoreAfterAMoveAppliesNoSupersededCorrection`.
