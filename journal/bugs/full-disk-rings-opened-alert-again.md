# On a full disk, an opened alert rang again

- **Found:** by a tester. Any later call that got 507 discarded the mark.
- **Cause:** without spare space a mark waits for the next commit, and a failed commit discards the heap.
- **Fix:** unsaved marks outlive the reload, as unsaved pages do, and are stored once there is space. Refusing with 507 would leave a banner that cannot be dismissed.
- **Cost:** a crash while the disk is still full rings the alert again.
- **Test:** `AlertTest.alertThatWasOpenedOnAFullDiskStaysOpenedAfterARefusedCommit`.
