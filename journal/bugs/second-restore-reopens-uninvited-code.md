# A second restore reopened the code of an uninvited worker

**Found by** a tester, who replaced a code, restored an older backup, ran `uninvite` and restored a newer one. Its code enrolled a device.

**Cause.** `uninvite` cancelled only the restored code, and deleted the correction that had the newer one's digest.

**Fix.** The codes of a deleted correction are cancelled too.

**Cost.** None.

**Test.** `InviteCommandTest.secondRestoreReopensNoCodeOfAnUninvitedWorker`.
