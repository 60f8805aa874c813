# `.ci/run` failed on an empty Maven repository

A review ran it with an empty local repository. It failed and left empty jars, so the next run failed too.

**Cause.** Five builds with three threads each downloaded the same artifacts, and Maven 3.8 does not coordinate that.

**Fix.** One sequential build downloads everything and runs the linters. The concurrent builds then run offline, so they
cannot download. `./vikela` builds with one thread for the same reason.

**Cost.** The first build adds about three minutes.

**Test.** `.ci/run -Dmaven.repo.local=EMPTY_DIRECTORY` passes. An artifact that the first build omits fails the offline
builds every time.
