# A resend with a corrected photo counted as the same note

**Found.** A tester resent a note with another photo, and it arrived with `repeat_of`. A review of the same
comparison found that retracting the first note also retracted the corrected one.

**Cause.** `Outbox.chooseRequestDigest` and `NoteRecalls.isSameNote` compared only the body.

**Fix.** Both use `NoteContent.isRepeatOf`, which also requires that no attachment is new. An ODK submission is
still identified by its document, because its files may come in several requests. A change of priority alone is
still a repeat.

**Cost.** None.

**Test.** `ResendTest.resendIsARepeatOnlyWithoutNewAttachments` and
`retractionOmitsAResendWithACorrectedAttachment`.
