# Deleting a retraction made its reply valid again for colleagues

- **Found:** by a tester. A colleague's conversation listed a retracted dose with no `retracted_by`.
- **Cause:** The mark was derived from the retraction's shared copy, whose tombstone did not say what it retracts.
- **Fix:** The summary and tombstone of a shared reply keep the answered id, and whether it is a retraction.
- **Cost:** Tags 11 and 12 of a shared reply, about 10 bytes. A tombstone that passes through 0.4.0 lacks them, which
  matters only to a member that never had the retraction.
- **Test:** `MemberReplyTest.replyStaysRetractedAfterItsRetractionIsDeleted`.
