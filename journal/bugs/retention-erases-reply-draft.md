# Retention erased an unsent reply with its note

- **Found:** by a review of [the fix that erases drafts with their note](deletion-leaves-reply-draft.md), and confirmed by a test.
  A read note reached the end of its period, and the nurse's draft was gone without a notice.
- **Cause:** Retention did not know about drafts, and every erasure of a note erases the drafts of its replies.
- **Fix:** Retention spares a note while this device has a draft of a reply to it. Other members apply their period as before.
  A person's deletion must still erase the draft, which may quote the note. It leaves an empty record, for which **Write** shows a notice.
- **Cost:** A forgotten draft keeps its note on that phone until it is sent or discarded; **Write** lists it. The notice
  cannot say which note it was.
- **Test:** `ReplyDraftRetentionTest`, `FacilityNotesTest.deletionByAColleagueErasesTheDraftOfAReplyWhileTheAppIsClosed`.
