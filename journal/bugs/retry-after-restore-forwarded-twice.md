# A restored sender's retry could not be matched at a facility's webhook

**Found by** a review of the documented limits.

**Symptom.** The webhook got one referral under two keys, with nothing that linked them. If the first entry was deleted,
the inbox lacked `repeat_of` too.

**Cause.** `repeat_of` was left out of a facility's payload, because members can differ in it. Deletion removed the
request's digest.

**Fix.** It follows the note as a separate post of kind `repeat`, and deletion keeps the digest.

**Cost.** One more post for each repeat, of a new kind. Each deleted note with a key leaves one small row, against which
someone with the data key could test a guess of its key and whole content.

**Test.** `WebhookTest.repeatedNoteForAFacilityIsLinkedToTheFirst`,
`RepeatOfDeletedNoteTest.restoredSendersRetryOfADeletedNoteIsMarkedAsARepeat`
