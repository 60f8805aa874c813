# A replayer gave up on a peer that had just answered

- **Found:** by CI, once, in `ReplayResumeIT`. A new run ended within a second with "cannot reach any of replayers [0]".
- **Cause:** `RunStatus.awaitPeers` left its loop when `containsKey` saw the peer's hello, and then failed if `isEmpty` was true.
  `ConcurrentHashMap` counts an entry after it has inserted it, so both hold while the reader thread is descheduled between the two.
- **Reproduced** by injection only: with a JDK whose `putVal` pauses 30 ms there, 6 of 6 runs of that test's command printed CI's log line for line,
  and 0 of 6 after the fix. The other way to that message, sleeps that return early, needs an interrupt, and nothing in a replayer sets one.
- **Fix:** both conditions use `containsKey`. The wait is measured by the clock, `Threads.sleepMillis` cannot return early,
  and the message has the elapsed time and the last dial error. No other class decides from both a lookup and the size of a concurrent map.
- **Cost:** none.
- **Test:** `ReplayerRecoveryTest.waitForPeersLastsItsTimeoutAndReportsTheLastDialFailure` covers the wait and the message. The race itself needs the patched JDK.
