# The backup from before an upgrade does not start under release 0.3.0 (open)

A tester backed up a node of 0.3.0, started 0.4.0 once, and started the backup with 0.3.0. It refused the commit
counter.

**Cause.** The upgrade extends the counter file in place, and 0.3.0 requires exactly 8 bytes.

**Fix.** None. Release 0.3.0 cannot change, and 0.4.0 has already extended existing counters. Moving the new format to
another file would leave a stale counter for a return to 0.4.0 instead, unless every commit synced both files. The first 8 bytes are still a
valid counter of format 1, so truncating the file is a safe [rollback step](../../docs/storage.md#format-versions): 0.3.0
then starts and fences itself.

**Cost.** None.

**Test.** `FileCommitCounterTest.upgradedCounterOpensInRelease030` is expected to fail;
`firstEightBytesAreACounterOfFormat1` covers the step.
