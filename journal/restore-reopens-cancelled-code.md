# A restore reopens a cancelled code

A tester restored a programme from before an `uninvite`, and the code worked again.

**Cause.** Invitations are kept only in the programme directory.

**Fix.** None was tried.

**Cost.** None.

**Test.** `InviteCommandTest.restoreReopensNoCancelledCode`, which is expected to fail.
