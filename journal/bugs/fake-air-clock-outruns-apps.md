# The fake radio's clock could outrun the apps

Found by a review of the tests. No failure was observed.

**Cause.** Unless a test fixed the tick, `FakeAir.runUntil` advanced the clock each real millisecond, even while an app's
thread was waiting for a core. Load could thus expire the apps' timeouts.

**Fix.** Every tick waits until no other thread is runnable in Java code. Time in native calls, such as a sync, still
counts, and the real timeout of 120 s is unchanged.

**Test.** The tests that use `FakeAir` pass unchanged.
