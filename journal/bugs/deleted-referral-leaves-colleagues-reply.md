# Deleting a referral left a colleague's reply on her phone

- **Found by** a tester, on real nodes.
- **Showed:** the referral was erased on both members, but the author's outbox kept her reply and its photo.
- **Cause:** only the shared copies were erased, and the app deletes only its own phone's replies.
- **Fix:** `OrphanedReplies` erases the author's reply once retention would regard it as finished. One that is on its way or has failed stays, so that it can still arrive.
- **Cost:** a row for each reply that waits. A deletion through the API now erases the replies too.
- **Test:** `MemberReplyTest`.
