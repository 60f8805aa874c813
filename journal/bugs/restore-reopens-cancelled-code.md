# A restore reopened a cancelled code

A tester restored a programme from before an `uninvite`, and the code worked again.

**Cause.** Invitations were kept only in the programme directory.

**Fix.** `CancelledCodes` keeps a digest of each cancelled or replaced invitation beside the roster's copy, and reading
`invitations.json` omits those. It also covers a code that the `revoke` of an already revoked id ended.

**Still open** on a machine without that file. No device knows of invitations, so nothing there records the cancellation.
Cancelling every code on a new machine would void the printed sheets after a plain move.

**Cost.** One more write for each cancellation. A cancellation in a duplicate of the directory applies to the original too.

**Test.** `InviteCommandTest.restoreReopensNoCancelledCode` and `restoreReopensNoReplacedOrRevokedCode`.
`restoreOnAnotherMachineReopensNoCancelledCode` is expected to fail.
