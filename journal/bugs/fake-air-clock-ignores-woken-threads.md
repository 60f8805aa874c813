# The fake radio's clock ran while the apps waited for a core or the disk

Found by a review of the tests. No failure was traced to it.

**Cause.** The JVM reports a woken thread as waiting until it has a core, and a sync as a native call, so `FakeAir` took
both as idle. One second of a sync was up to 100 s on the fake clock. Conversely, slow ticks could exceed the apps'
real timeouts: a join has 30 s for 1,143 ticks of 7 ms. An ended process's update check could also write beside the next one's.

**Fix.** `ThreadActivity` adds Linux's task states. A slow tick also covers the real time that it took, up to 100 ms and
the next event. A test waits for idle threads after it ends a process. The timeouts that only end a hung test were 1 or 2
minutes, and are 10; one test took 101 s in a loaded CI run.

**Test.** The Android tests, with unchanged assertions.
