# A deleted note's key accepted any content

**Found by** a tester.

**Symptom.** After a delivered note was deleted, `send --wait` with its key and another patient's text printed
"delivered". An ODK form with its `instanceID` got 201. Neither was saved.

**Cause.** Deletion dropped the content's digest, and both comparisons were skipped for a deleted note.

**Fix.** The tombstone keeps 32 bits of the digest. Refusing every repeat of a deleted note was rejected, since a true
retry must get the first answer. A tombstone of 0.4.0 has no digest: the API answers 409, and an ODK form is sent again.

**Cost.** Someone with the data key can test a guess of a deleted note's whole content. One different note in 2^32 would
pass as a retry.

**Test.** `MessageApiTest.idempotencyKeyOfDeletedNoteAcceptsOnlyTheSameContent`,
`OpenRosaTest.resubmissionOfADeliveredAndDeletedFormSucceedsAndSendsNothing`
