# Restoring a 0.4.0 backup raised a false `loss_suspected`

- **Found:** by a tester, for a note sent after a member's removal.
- **Cause:** 0.4.0 does not store when it learned a key rotation, so the load dates it now. A fence took that as a new loss.
- **Fix:** A fence warns only of a key generation above that of the restored store's own roster.
- **Cost:** None.
- **Test:** `ForgottenRevocationTest.backupWithoutRotationTimesRaisesNoWarningOfAnEarlierRemoval`.
