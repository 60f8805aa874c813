# A late attachment was never forwarded

**Found by** a review of the documented limits.

**Symptom.** A photo that arrived after its expiry, and after 256 later entries with expired attachments, was not
posted.

**Cause.** The cursor dropped the oldest such entry.

**Fix.** The limit is gone. A record ends when its entry is complete or deleted, and reviews run in slices, so many
records delay no new entry.

**Cost.** About 70 bytes of the cursor file for each such entry.

**Test.** `InboxCursorTest.everyEntryWithExpiredAttachmentsStaysTracked`
