# A revoked handset accepts notes again after a restore

A tester got 201 where the handset had answered 403.

**Cause.** The restore undid its own revocation.

**Fix.** The counter's [copy of the roster](restored-member-trusts-revoked-member.md) restores it.

**Cost.** None beyond that copy.

**Test.** `ForgottenRevocationTest.restoredHandsetThatWasRevokedRefusesNewNotes`.
