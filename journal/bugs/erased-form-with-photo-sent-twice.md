# A deleted form with a photo was sent again after its lifetime

A tester deleted a delivered form with a photo, and repeated the submission on day 8. The facility got a second entry.

**Cause.** An erased note lists no attachments, so each file counted as new, and too late to add.

**Fix.** No file is new if the tombstone's digests cover the whole request. A new, changed, omitted or undelivered file is
still sent in a new note.

**Cost.** None. A note that release 0.4.0 deleted has no such digests, and is treated as before.

**Test.** `ExpiredSubmissionTest`.
