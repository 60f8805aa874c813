# On a full disk, each restart allowed another PIN guess

A tester filled the disk, then guessed and restarted eight times. No guess was delayed.

**Cause.** The commit of the failure count had no space, so the count was only in memory.

**Fix.** The count is also a record of the commit counter, which is overwritten in place. The PIN's salt binds it to
that PIN. A restore of the store no longer resets it either.

**Cost.** One more sync for each change of the count.

**Test.** `PinStoreTest.failureCountSurvivesARestartOnAFullDisk`.
