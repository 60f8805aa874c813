# A destination that lost only its counter never got a pending photo

- **Found:** by a tester. The photo stayed `pending` at the clinic, and was `undeliverable` at its sender. Release 0.4.0
  delivers it.
- **Cause:** Fragments of a delivered note were not sealed again, as the sender cannot tell this fence from a wipe ([the
  earlier bug](attachment-delivered-to-wiped-destination.md)).
- **Fix:** The fencing commit starts an authenticated rumor for each inbox note with pending attachments. It contains
  the fence's announcement, and says which attachments are whole. The sender seals the others again.
- **Rejected:** A flag that makes a destination without the note refuse a fragment gives the sender no outcome until
  expiry. Accepting the earlier fragments would report a photo as `delivered` whose first half a restore had erased.
- **Cost:** Rumor topic 4, table 49 and tag 10 of an attachment set. A fence reads every attachment set. A sender that
  hears of the fence first shows `undeliverable` until the request arrives. A fragment has one token, and needs direct
  contact, if it had a receipt or the sender restarted between the two.
- **Test:** `AttachmentOutcomeTest.attachmentFollowsANoteThatSurvivedAFence` and the six tests after it.
