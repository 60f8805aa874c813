# A retired handset's late photo was refused, and a revoked replaced one's was not

- **Found:** by a tester.
- **Cause:** `ReceivedAttachments` tested the flag of the handset's own entry, which a retirement sets and a later entry's revocation does not.
- **Fix:** it tests the standing. The former test let a replaced handset's photo through after `revoke`, which revokes that handset too; it now
  expects a refusal unless that was retired.
- **Cost:** none.
- **Test:** `AttachmentOutcomeTest.announcedAttachmentIsRefusedOnlyIfItsOwnHandsetIsRevoked`.
