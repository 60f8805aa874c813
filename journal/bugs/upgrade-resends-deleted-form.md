# A form that 0.4.0 had deleted was sent again

**Found by** a tester.

**Symptom.** After the upgrade, a repeated submission became a second referral with no `repeat_of`.

**Cause.** A tombstone of 0.4.0 has no digest, and a request that could not be compared was resent.

**Partial fix.** It gets 409, which says that the note was delivered and that nothing was saved, as in the notes API.
Answering 201 was rejected, since it would silently drop changed answers or a failed photo.

**No full fix exists.** 0.4.0 zeroed the digest and the size, the key hashes only the `instanceID`, and a receipt does not
depend on the content. A phone that delivered "Zoë" and one that delivered "Anna" under one id thus have equal stores.
A request with "Zoë" needs 201 from the first and 409 from the second.

**Cost.** An unchanged repeat gets 409, not 201, and stays in Collect.

**Test.** `DeletedSubmissionTest.formWhoseTombstoneHasNoDigestIsNotSentAgain`; `repeatOfAFormWhoseTombstoneHasNoDigestSucceeds`
is expected to fail.
