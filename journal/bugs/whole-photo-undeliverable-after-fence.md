# A photo that a fenced clinic had was undeliverable

- **Found:** by a tester. The photo had arrived, and its receipts had not returned before the fence.
- **Cause:** only notes with a pending attachment got a [request](fence-with-intact-inbox-loses-photo.md), which also
  says which attachments are whole.
- **Fix:** every unexpired note with attachments gets one. Those with pending ones come last, as a full log drops its
  oldest.
- **Cost:** one rumor for each such note at a fence.
- **Test:** `AttachmentOutcomeTest.wholeAttachmentWithNoReceiptIsDeliveredAfterAFence`.
