# A split submission's last file vanished after its sender's revocation

- **Found:** by a review of the known limits, then shown on real nodes. The file was not listed, and
  `attachments_pending` stayed true.
- **Cause:** A revoked handset must not add a file to a note that is shown as trusted. The refusal left no record, and
  got a receipt.
- **Fix:** If the note announced more files, the refused one is listed as `undeliverable`, without content. It gets no
  receipt. Its content is still refused, as the destination cannot tell it from a thief's.
- **Cost:** `undeliverable` can occur at a destination. One optional tag in the `attachment_set` row.
- **Test:** `AttachmentOutcomeTest.announcedAttachmentThatArrivesAfterItsSendersRevocationIsListedAsUndeliverable`.
