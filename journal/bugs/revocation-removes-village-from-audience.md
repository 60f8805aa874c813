# Revoking a village's only handset made the village unknown

A tester's alert that named it was refused, and it left the lists of assigned villages.

**Cause.** An [unreleased fix](revoked-worker-keeps-former-village.md) counted only working devices.

**Fix.** It is undone.

**Test.** `AudienceTest.villageWhoseOnlyHandsetIsRevokedCanBeAddressed`.
