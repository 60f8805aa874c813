# A photo was `expired` while a member copied it

- **Found:** by a tester. `attachments_pending` was false, and the photo then became `complete` on the same link.
- **Cause:** The note's lifetime decided, although members copy fragments at any age.
- **Fix:** A facility note or fragment that arrives after its lifetime keeps the attachments `pending` for a day. See
  also [the offered attachment](offered-attachment-shown-expired.md).
- **Cost:** An attachment that no member has is `pending` for that day, and a forwarder on that member waits for it.
- **Test:** `FacilityReferralTest.attachmentOfACopiedNoteIsPendingAfterItsLifetime`.
