# A gateway that failed only HEAD blocked forms

**Found by** a tester.

**Symptom.** HEAD got 502, and no form was posted.

**Cause.** Each first post required an answer to HEAD.

**Fix.** That check is removed. A URL with credentials still needs one answer to HEAD, as in release 0.4.0: without it,
a Digest server would get the password by Basic authentication.

**Cost.** [A form that is retracted during an outage](unsent-form-marked-forwarded.md) is marked as forwarded again.

**Test.** `ForwarderFollowUpTest.failingHeadBlocksNoForm`; `failingHeadBlocksNoFormWithCredentials` is expected to fail.
