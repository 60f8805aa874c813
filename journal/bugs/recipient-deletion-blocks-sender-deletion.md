# A sender could not delete a retracted note

- **Found:** by a tester. The recipient had deleted the text, so the photo got no receipt and blocked deletion until it
  expired.
- **Cause:** The check for pending attachments also covered retracted notes, whose attachments nobody needs.
- **Fix:** It skips them.
- **Cost:** A note that is not retracted must still wait, as its sender cannot know of the deletion.
- **Test:** `AttachmentOutcomeTest.retractedNoteCanBeDeletedWhileItsAttachmentIsPending`.
