# Retention erased a note that a decision had made valid

**Found by** a tester.

**Symptom.** A forwarder passed a disputed referral and stopped. Its retraction was rejected, and retention erased it
unposted.

**Cause.** For its own device's forwarder, retention tested only the position.

**Fix.** A revoked handset's valid note is also spared until it is marked `forwarded`. Requiring the mark of every note
would keep all that `--after` skipped for good.

**Cost.** A revoked handset's valid note that `--after` skipped stays until it is deleted.

**Test.** `RevokedSenderTest.retentionSparesANoteThatBecomesValidBehindAForwardersPosition`
