# A member's conversation omitted a note that was in her inbox

- **Found:** by a tester, in a record of requests under load. After she deleted her sent note to her own facility, its
  conversation was empty.
- **Cause:** A conversation refers to such a note by its outbox entry, even if that is a tombstone. Replies had the same
  fault.
- **Fix:** A deleted outbox entry gives way to the note's inbox entry.
- **Cost:** None.
- **Test:** `FacilityConversationApiTest.listsTheInboxEntryOnceTheSentNoteIsDeleted`.
