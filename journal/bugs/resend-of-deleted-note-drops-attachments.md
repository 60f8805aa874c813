# A resend of a deleted note had no attachments

**Found.** A tester deleted an expired note with a photo and posted it again with `resend_of`. The answer was
201, and the new note had no photo.

**Cause.** `Outbox.resendNote` took an erased original for one with nothing to inherit. It also dropped the
author and `in_reply_to`, and turned a retraction into an ordinary note.

**Fix.** The tombstone records which of those fields the note had, and a resend that does not supply them gets
409. Refusing every deleted original would also refuse the retries of ODK Collect, which supply their files.

**Cost.** Optional tag 23 of an outbox row. A note that 0.4.0 deleted has no such record, so its resend is
accepted as before.

**Test.** `ResendTest.resendOfDeletedNoteMustSupplyTheErasedFields`.
