# Resuming a replay of 0.4.0 ended in a stack trace

**Found by** a tester, who repeated an interrupted command with a later build.

**Cause.** The checkpoint had gained fields. A replay resumes only within one release, but the fingerprint knew only
the version number, which that build shared with 0.4.0.

**Fix.** The fingerprint also has a version of the state format, so the command exits with 2 and names the remedies.
Migration was rejected: the run's results would mix the behaviour of two releases.

**Cost.** Finish such a replay with 0.4.0, or begin it again.

**Test.** `FingerprintTest.runWithAnEarlierStateFormatDiffersEvenIfItsVersionIsEqual`.
