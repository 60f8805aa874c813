# A note stayed `pending` although the only remaining member had its photo

- **Found:** by a tester. A note had the second receipt for its text, and its photo was on one of two members, when either
  was removed. It stayed `pending`, could not be deleted, and would have warned of a loss at expiry.
- **Cause:** Only the note's sole receipt can cover such a photo. A member sent that in answer to the text, which nobody
  offered any more. Its rumor has the id prefix of the text's second receipt, so peers did not request it, and the sender
  ignored it for a confirmed text.
- **Fix:** The only member also answers the offer of a fragment with it; her
  [completion receipt](split-attachment-reported-delivered.md) identifies the note. For a facility of one member, a device
  requests a rumor with a known prefix until it has the sole receipt. The sender applies it if an attachment lacks its second receipt.
- **Cost:** Such a facility's earlier second receipts can be sent twice. The fragments stay until the note is deleted or
  expires, as after any sole receipt, because that may precede an attachment that was added later.
- **Test:** `FacilityRosterChangeTest.lastMemberSettlesNoteWhoseAttachmentSheHas`, and the four tests after it.
