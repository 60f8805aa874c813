# A second revocation kept the replacement code

A tester revoked a handset, invited its replacement, and revoked the id again. The command exited with 0, and the code
still enrolled a device, which read the facility's notes.

**Cause.** An invitation's state follows from the roster, and revoking a revoked id signs no entry.

**Fix.** `ProgramDirectory.revokeDevices` marks the id's invitation as older than the revocation, which makes it
`revoked`. `sync --revoke-missing` already cancelled such invitations.

**Cost.** None.

**Test.** `SyncCommandTest.secondRevocationEndsTheReplacementCode`.
