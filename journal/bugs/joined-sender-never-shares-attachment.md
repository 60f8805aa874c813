# A sender who joined the facility never shared her attachments

- **Found:** by a tester. A wiped member copied the note from her, and its photo stayed `pending`.
- **Cause:** She had the fragments from her outbox, so she imported none, and none entered her feed.
- **Fix:** An own fragment enters her feed when another member offers it.
- **Cost:** None.
- **Test:** `FacilityReferralTest.senderThatJoinsTheFacilitySharesHerOwnAttachment`.
