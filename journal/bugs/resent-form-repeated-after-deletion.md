# A form that the app had resent was sent again after its deletion

**Found by** a tester.

**Symptom.** Collect's repeat became a second referral.

**Cause.** A resend has no idempotency key, so its tombstone had no digest. The check for that looked at the first note
instead.

**Fix.** Every deleted submission keeps `PartDigests`, and the check looks at the latest note.

**Cost.** Six bytes in the tombstone of a submission without files.

**Test.** `DeletedSubmissionTest.formThatTheAppResentIsNotSentAgainAfterItsDeletion`
