# Two downloads fill the cache and block each other

**Found by** a tester. Two assigned titles arrived from two peers at once, and both stayed partial for good.

**Cause.** No download could evict a partial copy of a requested title.

**Fix.** A needed download may evict an unfinished one that lacks more, as its last resort. That order is total, so
they cannot evict each other in turn. Counting all sessions' downloads at admission was rejected: it frees no phone
that is already blocked.

**Cost.** The evicted part is transferred again once there is room.

**Test.** `AssignmentTest.oneOfTwoParallelDownloadsCompletesIfOnlyOneFits`
