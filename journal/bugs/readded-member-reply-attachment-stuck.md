# The attachment of a removed member's reply never reached her colleagues

- **Found:** by a tester. She was added again, and the photo of her reply stayed `pending` on a live link.
- **Cause:** Fragments were signed only if their sender was in a facility or wrote to one. The reply was shared
  regardless, and members drop unsigned fragments.
- **Fix:** Every attachment is signed.
- **Cost:** 67 more bytes in each 8 KiB fragment that was unsigned.
- **Test:** `MemberReplyTest.attachmentOfAReplyFromARemovedMemberIsSharedWhenSheRejoins`.
