# A replay with a wrong hosts file never ended

A tester saw "cannot reach any of replayers" after 10 minutes, and the command went on.

**Cause.** It was an I/O error, after which the launcher restarts a replayer.

**Fix.** It fails the run, which stays resumable.

**Cost.** A machine that is over 10 minutes early must have its command repeated.

**Test.** `ReplayerRecoveryTest.reachingNoPeerIsNotAnErrorThatTheLauncherRetries`.
