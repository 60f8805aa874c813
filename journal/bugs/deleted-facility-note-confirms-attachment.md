# The photo of a deleted facility note was `delivered`

- **Found:** by a review. A member deleted a note before its photo arrived, and no member ever had the photo.
- **Cause:** A tombstone stood for all of its note's attachments, in first and in second receipts.
- **Fix:** An erased set records which attachments were whole, and only their fragments get receipts. A second receipt
  needs one member that had the whole attachment; the other may have only the tombstone.
- **Cost:** Tag 11 of an attachment set. The sender keeps such a photo, and the note's `replication` is `pending`, until
  expiry. A member that runs 0.4.0 still signs. An attachment that 0.4.0 erased counts as never whole.
- **Test:** `FacilityAttachmentOutcomeTest.attachmentOfADeletedFacilityNoteIsNotDelivered`, and the tests after it.
