# Two test JVMs overwrote each other's signing key

**Cause.** `TestApks` generated its key in `target/` if the file was absent, and read the file again for each APK.
`UpdateTest` and `UpdateActivityTest` are neighbors in Surefire's order and run in different JVMs. If both started
`keytool` at once, one test took the first key as the installed app's and signed its release with the second. The app
refused that release, and the test timed out. Only the first run after a clean checkout could fail.

**Fix.** Each JVM generates its keys in a test's temporary directory and keeps them in memory.

**Test.** The two classes, started together with no key file. One of them failed in 3 of 6 trials before the fix.
