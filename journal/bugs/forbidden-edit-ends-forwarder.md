# A forbidden edit ended the forwarder at every start

**Found by** a tester.

**Symptom.** An account could add submissions but not edit them. Each start exited at the edit's 403, or at its 410.

**Cause.** These statuses were taken as proof of a wrong URL or account.

**Fix.** An edit's 403 or 410 is a refusal if the form list or HEAD succeeds. Any other such status is one if a repeat
of the last accepted note succeeds twice. [With no note to repeat](forbidden-first-note-ends-forwarder.md), it waits for one.
It exits at once only for 301, 308, 401 and 407.

**Cost.** Two repeated posts for each such refusal, and 3 s before the exit at a wrong URL.

**Test.** `ForwarderIsolationTest.noteThatAloneIsForbiddenIsSetAside`, `accountThatLosesItsPermissionSetsNothingAside`
