# `sync` invited a removed worker again

A tester removed a revoked worker with `--revoke-missing`, and later listed her again. Her expired code was renewed.

**Cause.** `--revoke-missing` cancelled only open invitations, while [expired ones are
renewed](sync-skips-expired-replacement.md).

**Fix.** It cancels expired ones too.

**Cost.** None.

**Test.** `SyncCommandTest.removedWorkersExpiredInvitationIsNotRenewed`.
