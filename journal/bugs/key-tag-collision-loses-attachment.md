# A key tag collision lost an attachment

- **Found:** by a tester. With no fault, about 10 of 19,200 attachments to a facility were `delivered` and on no member.
- **Cause:** A second receipt names an attachment's fragments by a 24-bit key tag. Sender and carriers deleted every
  fragment with that tag. A device also answered with only one of several receipts that had a tag.
- **Fix:** The sender compares message id and position, and keeps a sealed fragment's row for that until its copy goes.
  A carrier cannot read those, so it deletes a fragment only if it also has its first receipt. An offer is answered with
  all receipts of its tag.
- **Cost:** A carrier that hears only the second receipt keeps the fragments until an offer brings their first receipts.
  One optional tag in the `sent_fragment` row.
- **Test:** `AttachmentReceiptTest.senderIgnoresTheReceiptOfAnotherAttachmentWithTheSameKeyTag` and
  `carrierDeliversAnAttachmentWhoseKeyTagHasAnotherReceipt`.
