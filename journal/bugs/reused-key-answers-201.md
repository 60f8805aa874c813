# A reused idempotency key got 201

**Found by** a review of the documented limits.

**Symptom.** A second, different note under one `Idempotency-Key` got 201 with the first note's id, and was saved
nowhere. Only a header said so.

**Cause.** `MessageHandlers` turned the conflict into the first answer on purpose ([idempotency](../idempotency.md)), so a
client that read only the status lost a referral.

**Fix.** The conflict is a 409 with the code `idempotency_conflict`, and names the first note. The web app reads that
code.

**Cost.** A client that rebuilds a retry with another body or `ttl_s` now gets 409 for a note that is saved.

**Test.** `MessageApiTest.idempotencyKeyReturnsTheFirstAnswerAfterDeliveryAndRestart`

The original script reads `message_id` from the second answer, so it now stops at the 409.
