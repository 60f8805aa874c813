# A deleted retraction never reached the webhook

**Found by** a tester.

**Symptom.** A nurse deleted a retraction before the forwarder ran. The webhook got the note, and nothing that retracted
it.

**Cause.** The forwarder skipped every deleted entry.

**Fix.** The tombstone of a retraction has `retracts` in the API, and is posted with an empty body. Skipping the
retracted note would not help if that was posted earlier.

**Cost.** A receiver may get one retraction from two members in both forms, under two keys.

**Test.** `WebhookTest.deletedRetractionIsPostedWithoutItsReason`
