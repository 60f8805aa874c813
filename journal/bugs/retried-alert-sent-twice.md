# A retried alert was sent twice

A tester saw it in a browser: a send to a paused node said "Try again", and trying again gave two alerts.

**Cause.** Each call drew a new random id.

**Fix.** With an `Idempotency-Key`, the id is a hash of the key and the publisher, so the catalog itself recognizes a
repeat.

**Cost.** None.

**Test.** `AlertsScreenTest.retryAfterALostAnswerSendsOneAlert`.
