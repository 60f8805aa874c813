# Retention erased a note whose attachments were on their way

- **Found:** by a tester. With a period of 3 days, photos that arrived on day 4 were discarded, and their sender saw
  `delivered`.
- **Cause:** Retention ignored pending attachments, and a destination issued a receipt for every fragment that it could
  decrypt, stored or not.
- **Fix:** Retention spares a note while `attachments_pending` is true. A discarded fragment gets no receipt, so the
  attachment of a note that a person deleted ends `expired_unconfirmed`. At a facility a tombstone still stands for the
  attachments, as the members' second receipt requires.
- **Cost:** Such a note stays until its attachments arrive or expire. The destination remembers 4,096 rejected fragments
  in memory, and receives them once more after a restart.
- **Test:** `AttachmentOutcomeTest.retentionSparesANoteUntilItsAttachmentHasArrived` and
  `fragmentOfADeletedNoteGetsNoReceipt`.
