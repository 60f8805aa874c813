# A member who moved to another facility lost a referral's photo

- **Found:** by a tester. A nurse had the ward's copy of an onward referral, deleted the note that it answered, and then
  joined the referral's facility. Its photo was `delivered` at the sender and `damaged` in her inbox.
- **Cause:** The erased [shared copy](shared-copy-blocks-onward-photo.md) counted as a deletion of the referral, so she
  confirmed its fragments and discarded them.
- **Fix:** That erasure refuses only fragments of the copy, and counts for no receipt. Erasing a copy also spares fragments
  that were addressed to another of her facilities.
- **Cost:** None.
- **Test:** `OnwardReferralTest`, with `copyErased` true.
