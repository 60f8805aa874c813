# `--forget-forwarders` dropped a running forwarder

**Found by** a tester.

**Symptom.** During an outage of its receiver, retention erased a referral that a running forwarder had not posted.

**Cause.** It registered only when its position changed.

**Fix.** It registers at every poll. The removal pauses retention for 30 minutes, so that nothing is erased before that.

**Cost.** One request for each poll, with no write.

**Test.** `ForwarderHistoryTest.idleForwarderRegistersAgain`,
`RetentionTest.removedForwarderThatStillRunsHasTimeToRegisterAgain`
