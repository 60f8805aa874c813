# A held-back note lost its delivered attachment

- **Found:** by a tester. A referral waited 40 days for a predecessor, and its photo was then `expired` at the clinic
  and `delivered` at the sender.
- **Cause:** The sweep deleted fragments without an inbox entry 30 days after their lifetime. A predecessor can live for
  a year.
- **Fix:** It spares the fragments of each sender that has a held-back note.
- **Cost:** Other orphans of that sender stay as long.
- **Test:** `AttachmentOutcomeTest.attachmentOutlastsALongWaitOfItsHeldBackNote`.
