# A store and a counter from different backups revived a token

- **Found:** by a tester. Each such restore added one copy of a pending note beyond the copy limit.
- **Cause:** The counter was newer than the store, so the device trusted its record that the spare token never left.
- **Fix:** The bytes are those after a restore of the store alone, but the counter's inode is not: no backup tool can
  restore its change time. Each write stores the wall time. If the change time is over 500 ms later, or later than the
  modification time, the device deletes that record before it writes anything else, and each note keeps one token.
- **Still open:** An image of the counter's volume restores the inode too. A copy that keeps no times is also missed if
  the date was set back. With a store from an earlier backup, the device then has the same inputs as after a restore of
  the store alone. Keeping no spare token would [block urgent notes](one-token-note-blocks-urgent-note.md) after every
  restore, which is worse.
- **Cost:** 16 unused bytes in each of the counter's sectors. After a counter is moved, or gets another owner or mode,
  earlier backups keep no spare token.
- **Test:** `SenderRestoreTest.storeRestoredWithAStaleCounterRevivesNoToken` and `FileCommitCounterTest`.
  `storeRestoredWithALaterImageOfTheCountersVolumeRevivesNoToken` is expected to fail.
