# A late receipt made a confirmed note unconfirmed

- **Found:** by a tester, under load. A note was `confirmed` and its photo `expired_unconfirmed`. Then the photo became
  `delivered`, and the note `unconfirmed` and `loss_suspected`.
- **Cause:** `confirmed` needs a second receipt for each delivered attachment. The photo's first receipt came after
  its expiry, when the note no longer waited for it.
- **Fix:** once a note is `confirmed`, only a second receipt makes one of its attachments `delivered`.
- **Cost:** such a photo stays `expired_unconfirmed` while only one member has it.
- **Test:** `FacilityAttachmentOutcomeTest.lateFirstReceiptOfAnAttachmentLeavesItsNoteConfirmed`.
