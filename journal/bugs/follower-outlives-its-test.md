# A test's follower wrote while its directory was deleted

**Found** by a run of the node's tests under load. `InboxReaderTest.followsEntriesAsTheyArrive` ended with a
`NoSuchFileException` for a temporary file, in the fixture's cleanup.

**Cause.** The test interrupted its follower, but did not wait for it to finish saving its cursor.

**Fix.** The test waits until that thread has ended. Its assertions are unchanged.

**Cost.** None.
