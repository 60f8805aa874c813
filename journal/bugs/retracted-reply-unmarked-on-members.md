# A member's retracted reply was unmarked on the other members

- **Found:** by a tester. `GET /v1/conversations/{id}` gave no `retracted_by` for it.
- **Cause:** `MemberReplyWriter` never wrote the field; only the app derived it.
- **Fix:** It writes the field if the same member's retraction is among the shared replies.
- **Cost:** None.
- **Test:** `FacilityConversationApiTest.marksTheRetractedReplyOfAnotherMember`.
