# A long outage made the forwarder send its password as Basic

**Found by** a script with real processes. A Digest server answered 502 four times, and then got a HEAD request with Basic credentials.

**Cause.** The check of whether the server responds had credentials before their scheme was known.

**Fix.** It negotiates the scheme first.

**Cost.** More requests without credentials, until the first form is accepted.

**Test.** `ForwarderFollowUpTest.longOutageRevealsNoPasswordToADigestServer`.
