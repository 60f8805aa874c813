# A 503 made the forwarder send its password as Basic

**Found by** a tester.

**Symptom.** A Digest server answered its first request with 503. The forwarder sent Basic credentials, got 401 and
exited.

**Cause.** The probe for the authentication scheme ignored its status.

**Fix.** A transient status of the probe is retried.

**Cost.** None.

**Test.** `OpenRosaServerTest.answersADigestChallengeWithoutRevealingThePassword`
