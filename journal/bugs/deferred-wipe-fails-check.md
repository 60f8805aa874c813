# `check` reported a declared wipe as a violation

A tester paused a host across a note's time and a `disk_wipe`, and got "fenced itself although its disk had no
fault".

**Cause.** The first step after the outage ran both, so the note's commit lay between the wipe's declared time and
its fence. The checker looked for a fault only since the previous commit.

**Fix.** A fence in that step may also be explained by a disk fault since the last commit before the outage. Each
such fault explains one fence, and none in a later step.

**Cost.** None.

**Test.** `DurabilityCheckTest.acceptsAWipeThatAnOutageDeferredBehindANote`;
`detectsASecondFenceAfterOneDeferredWipe` and `detectsAFenceAfterTheStepThatEndedTheOutage` show that the check
still fails.
