# Turning retention off left an interrupted sweep unerased

A tester killed a node during a sweep, and pushed `retention --off` within a minute of its start. The data key still recovered
the deleted notes. For notes with attachments, it was a regression from [erasing once per sweep](sweep-step-requires-erasure.md).

**Cause.** With no period, no timer ran, so nothing read the row that records the due erasure.

**Fix.** That row also starts the timer.

**Cost.** None.

**Test.** `RetentionTest.interruptedSweepIsErasedAfterRetentionIsTurnedOff`.
