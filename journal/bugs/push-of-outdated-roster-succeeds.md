# `push` succeeded with a roster that lacked a signed revocation

**Found by** a tester, who revoked a handset, restored the programme and pushed it. The handset's notes were still shown.

**Cause.** `push` ignored a `RosterCopy` that continued the roster.

**Fix.** It fails if the device lacks the copy's entries afterwards. A recovering device gets such a roster only if it is ahead of it.
A tester found that the first fix skipped read-only directories, which are now compared too. Another found that this compared
only versions, so a device on another branch caused no warning. Its entries are now compared, and a conflict gets the same warning as in a writable directory.
The path of a programme's `roster.bin` counts as its directory.

**Cost.** Pushing a backup can now fail.

**Test.** `RosterCopyTest.pushOfARosterThatLacksASignedRevocationFails`, `pushOfAReadOnlyBackupThatLacksARevocationFails`
and `pushOfAReadOnlyBackupToADeviceOnAnotherBranchWarns`. The last two reach the read-only path only for a user other than root.
