# A facility's attachment was `delivered` although it was never whole

- **Found:** by [the outside check](../four-machine-faults.md#the-repeat-on-one-machine), seed 4. A member received 131,072 of a
  photo's 150,000 bytes and lost her disk, and the rest reached her colleagues. A tester then showed it with no fault: a
  contact ended halfway, and a carrier took the rest to another member. After a deletion, nobody could ever open the photo.
- **Cause:** An attachment was `delivered` once each fragment had a receipt, which names neither a member nor a disk.
- **Fix:** A member signs a completion receipt when she has a whole attachment with the right hash. It spreads like an urgent
  receipt, and accompanies each answer about one of the fragments, so a restored sender gets it again. Only it or the second
  receipt confirms the last of several fragments. It moves no token and deletes no copy.
- **Rejected:** Waiting for the second receipt alone hides a photo that one member has. Exempting facilities of one member
  keeps the bug for a sender that has not heard of a wipe or of a second member.
- **Cost:** Rumor topic 5 and table 52; one signature and about 90 bytes for each attachment and member. Release 0.4.0 neither
  signs nor carries these receipts, and its fragment receipts are equal for a whole and a split photo. Through such devices
  an attachment is `saved` until its second receipt, and ends `expired_unconfirmed` at a facility of one member.
  Attachments that were `delivered` before an upgrade stay so.
- **Test:** `SplitAttachmentTest`. The burn test now requires that one disk has had all of a `delivered` attachment.
