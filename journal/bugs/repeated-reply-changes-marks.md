# A repeated reply set cleared marks again

**Found.** A tester replied with an idempotency key, cleared `read` and `answered`, and repeated the request.
Both were set again.

**Cause.** `Messages.send` marked the answered note for a repeat too.

**Fix.** It does so only if the call has added an outbox entry.

**Cost.** None.

**Test.** `RepeatedRequestTest.repeatedReplyDoesNotSetClearedMarks`.
