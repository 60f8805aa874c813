# A revoked handset accepts notes again after a restore

A tester got 201 where the handset had answered 403.

**Cause.** From reading: `Membership.isWithdrawn` does not consult the counter.

**Fix.** None was tried.

**Test.** `ForgottenRevocationTest.restoredHandsetThatWasRevokedRefusesNewNotes`, which is expected to fail.
