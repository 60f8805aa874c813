# A member signed for an attachment that she lacked

- **Found:** by a tester. After the two members that had a photo were removed, a third renewed their second receipt, and
  the sender deleted the last copy.
- **Cause:** A member renewed any stored attachment receipt whose signer had left.
- **Fix:** She renews it only if she has the whole attachment or its note's tombstone. A former member's receipt no
  longer keeps two present members from issuing their own.
- **Cost:** None.
- **Test:** `AttachmentReceiptTest.memberDoesNotRenewTheReceiptOfAnAttachmentThatSheLacks`.
