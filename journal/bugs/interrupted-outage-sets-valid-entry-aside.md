# An interrupted outage set a valid entry aside

**Found by** a tester.

**Symptom.** A server behind a gateway was up for one request, which was a probe. The urgent referral before it was set
aside with 502.

**Cause.** Nothing showed that the server was still up during the three attempts after the probe.

**Fix.** `EntrySender` posts the accepted probe again after those attempts, and sets the entry aside only if that
succeeds too.

**Cost.** One repeated post, with its key, for each entry that is set aside in this way.

**Test.** `ForwarderFailureTest.outageThatIsInterruptedForOneProbeSetsNothingAside`
