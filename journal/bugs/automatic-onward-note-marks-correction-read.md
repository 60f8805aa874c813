# An automatic onward note marked an unopened correction as read

- **Found:** by [the outside check](../outside-check-of-onward-referrals.md#seed-7401), seed 7401.
- **Showed:** a clinic sent a referral onward to its sender's own facility. Her urgent correction then arrived as read and answered, so it gave no reminder, and she saw `handled` and `sent_onward`.
- **Cause:** an onward note names its referral in `in_reply_to`. One to the sender's facility so counted as a reply, also if the device had sent it with no request.
- **Fix:** an automatic onward note is no answer.
- **Cost:** none. A mark that is already set stays.
- **Test:** `OnwardUpdateTest.correctionThatFollowsToItsSendersFacilityStaysUnread`.
