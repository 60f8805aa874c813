# On a nearly full disk, deleting every note returned no space

A tester deleted 30 notes with photos with 3 MB free. The empty store kept 139 MB, and refused a new photo.

**Cause.** Compaction required over 4 MiB of free space, and did not count the repair reserve.

**Fix.** It runs if the live rows fit in the free space and the reserve, which it releases first. If it still fails, the
erasure goes on without it.

**Cost.** None.

**Test.** `ErasureTest.erasureOnANearlyFullDiskReturnsTheSpace`.
