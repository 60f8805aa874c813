# A reply that was retracted after retention stayed valid on a colleague

- **Found by** a tester, on real nodes.
- **Showed:** retention erased a referral on the nurse who had answered it. Her retraction then left the reply valid and the referral answered on her colleague.
- **Cause:** `AnsweredMarks` and `SharedReplies` did not find a tombstone.
- **Fix:** both use it, unless the note was deleted for all.
- **Cost:** none.
- **Test:** `MemberReplyTest`.
