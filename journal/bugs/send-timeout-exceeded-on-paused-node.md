# --timeout did not end a call to a paused node

**Found by** a tester.

**Symptom.** `send --wait --timeout 5` was still waiting after 30 s.

**Cause.** Every call had a fixed read timeout of 120 s.

**Fix.** In `send`, `attachments` and `fetch`, a read fails 10 s after the deadline.

**Cost.** None.

**Test.** `ClientCommandTest.timeoutEndsACommandWhoseDeviceNeverAnswers`
