# A server that rejected HEAD and failed an empty POST got no form

A tester's server answered HEAD with 405 and an empty POST with 502. It was a regression from [that probe](rejected-head-selects-basic.md).

**Cause.** The probe tolerated only 500.

**Fix.** It tolerates the same failures as the HEAD probe. A later Digest challenge is still answered.

**Cost.** A Digest server that does this gets Basic credentials once in each run.

**Test.** The case with 502 of `ForwarderFollowUpTest.headWithoutAChallengeBlocksNoForm`.
