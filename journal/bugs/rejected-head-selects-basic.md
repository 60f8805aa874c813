# A Digest server that answered HEAD with 405 got Basic credentials

**Found by** a tester. The forwarder then exited without forwarding.

**Cause.** Any status that was not transient counted as the probe's answer, and a later Digest challenge was ignored.

**Fix.** After a 405, an empty POST is the probe. A request whose Basic credentials get a Digest challenge is repeated with Digest.

**Cost.** A server that rejects HEAD gets an empty POST.
A Digest server that challenges no probe still gets Basic credentials once in each run: it looks like ODK Central, which never challenges.

**Test.** `ForwarderFollowUpTest.headWithoutAChallengeBlocksNoForm`.
