# Retries of refused notices held back an urgent note

**Found by** a tester.

**Symptom.** Each notice that got 409 delayed new entries by 3 s, at each start and hourly.

**Cause.** The whole list was posted at once, each notice with its retries.

**Fix.** Each gets one attempt, and new entries go between slices of a second.

**Cost.** A notice whose attempt meets an outage waits another hour.

**Test.** `ForwarderFollowUpTest.refusedNoticeGetsOneAttemptAtEachStart`
