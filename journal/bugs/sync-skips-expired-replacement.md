# `sync` did not renew a replacement's invitation

A tester's revoked worker kept an expired code after `sync --apply`.

**Cause.** Only ids that the roster lacks were renewed.

**Fix.** A revoked id's expired invitation is renewed too. That of a working handset is not, since nobody is waiting for
it and its code could take over the id.

**Cost.** None.

**Test.** `SyncCommandTest.expiredInvitationIsRenewedWithItsFacility`.
