# Deleting a delivered note abandoned its photo

- **Found:** by a review of the known limits, then shown on real nodes. The deletion succeeded, and the photo stayed
  `pending` at the clinic and existed nowhere.
- **Cause:** `SentNoteEraser.deleteNote` checked only the text's state.
- **Fix:** It answers 409, with the attachment's name, while an attachment of a delivered note is `saved`.
- **Cost:** A deletion no longer stops a photo that is on its way.
- **Test:** `AttachmentOutcomeTest.sentNoteCanBeDeletedOnlyOnceItsAttachmentHasAnOutcome`.
