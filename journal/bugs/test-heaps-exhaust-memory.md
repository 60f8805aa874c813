# Test JVMs exhausted the machine's memory

- **Found:** by a full run of `.ci/run` beside other builds. The kernel killed Chromium, and about 80 browser tests failed with "tab crashed".
- **Cause:** a JVM may take a quarter of the memory, and G1 grows the heap rather than collect often. Test JVMs of `core` with 70 MB of live data had 18, 13 and 10 GB, and up to 20 run at once.
- **Fix:** each test JVM has `-Xmx4g`.
