# A gateway that failed only HEAD blocked forms

**Found by** a tester.

**Symptom.** HEAD got 502, and no form was posted.

**Cause.** Each first post required an answer to HEAD.

**Fix.** That check is removed. A URL with credentials needs one answer to a request without them, or a Digest server
would get the password by Basic authentication. If HEAD fails, an empty POST is that request. HEAD is then tried once more,
because an outage may have just ended, and a server may refuse an empty POST without a challenge.

**Cost.** [A form that is retracted during an outage](unsent-form-marked-forwarded.md) is marked as forwarded again.
With credentials, a server whose HEAD fails gets empty posts until it accepts a form. If it refuses those without a challenge, it gets Basic credentials.

**Test.** `ForwarderFollowUpTest.failingHeadBlocksNoForm`, `failingHeadBlocksNoFormWithCredentials` and
`failingHeadSelectsTheServersScheme`.
