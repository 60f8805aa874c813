# A submission that got 503 was sent later

**Found by** a review of the documented limits.

**Symptom.** A form for a destination that was not yet enrolled got 503 and appeared in no outbox. The worker filled in
another, and both arrived.

**Cause.** The device queued the form although it reported a failure.

**Fix.** The refusal saves nothing, and Collect keeps the form. Forms that 0.4.0 queued are still sent. Answering 202
was rejected: with a misspelt destination, Collect would drop a form that is never sent or reported.

**Cost.** Such a form leaves only when Collect sends it again, and no longer in the contact that brings the
destination's entry.

**Test.** `SubmissionQueueTest.refusedFormIsNotSentWhenItsDestinationBecomesKnown`
