# A sender who joined her facility under 0.4.0 never shared her attachments

- **Found:** by a tester. After the upgrade, a replaced member copied the note from her, and its photo stayed `pending`.
- **Cause:** [An own fragment enters her feed](joined-sender-never-shares-attachment.md) when another member offers it,
  and 0.4.0 had consumed that offer.
- **Fix:** At her first start as a member, she adds the fragments of her own inbox notes to the feed.
- **Cost:** One scan of the attachment sets for each facility, and one more summary for each such fragment. It waits
  for a start with 16 MiB of free flash.
- **Test:** `FacilityReferralTest.senderSharesAnOwnAttachmentThatIsNotInHerFeed`.
