# A member's follow-up lacked `reply_to`

- **Found:** by a tester. The worker's answer to a follow-up or retraction went to one member, who may be off duty.
- **Cause:** `Messages.findReplyFacility` looked only at the directly answered note.
- **Fix:** It follows up to eight received notes back to the nearest sent one, and otherwise uses the conversation's
  first note.
- **Cost:** Listing a follow-up reads those notes.
- **Test:** `MemberReplyTest.followUpAndRetractionOfAReplyNameTheFacility`.
