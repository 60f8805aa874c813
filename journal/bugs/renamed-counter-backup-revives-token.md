# A copy of a counter that was moved back revived a token

- **Found:** by a tester. The counter's directory was copied within 500 ms of a commit, and later renamed into place.
- **Cause:** that leaves the copy's change time close to the stored write time.
- **Fix:** each write also stores the inode number, and a file with another one counts as restored.
- **Cost:** 16 unused bytes in each sector. On a file system whose inode numbers change, a restore keeps no spare token.
- **Test:** `FileCommitCounterTest.copyThatWasMadeRightAfterAWriteIsRestored`.
