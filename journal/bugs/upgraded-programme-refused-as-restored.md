# An upgraded programme was refused as moved or restored

**Found by** a tester, with an empty programme of 0.3.0, with `devices` moved away, and after a first `push` as root.

**Cause.** Only a `devices` directory identified an earlier release's programme, and root's `roster.stamp` was unreadable.

**Fix.** The lock file identifies it too. A directory with neither gets an empty stamp before it is first locked, so a
backup of only key and roster stays refused. Every user can read the stamp.

**Cost.** A backup of 0.4.0 that has the lock file counts as [a whole directory](restore-on-another-machine-reuses-index.md).

**Test.** `RosterCopyTest.programOfAnEarlierReleaseNeedsNoDevicesDirectory` and `backupOfOnlyKeyAndRosterIsRefusedUntilItIsCopied`.
