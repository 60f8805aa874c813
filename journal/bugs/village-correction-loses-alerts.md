# An alert to a village's former name was accepted and reached nobody

A tester corrected a village's name with `sync`, and sent an alert to the old name from a running publisher.

**Cause.** The publisher's cache of village names never lost an entry.

**Fix.** It is rebuilt at each change of the roster, so the name is refused, even if [a revoked worker has
it](revoked-worker-keeps-former-village.md).

**Cost.** None.

**Test.** `AlertTest.villageThatHasLeftTheRosterIsRefused`.
