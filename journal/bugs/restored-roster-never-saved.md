# A roster that was restored on a full disk never reached the store

- **Found:** by facility burn seed 141 with cancellations. A sender listed her note's facility as "Unknown device", with no replication state.
- **Cause:** Entries that a load restored from the commit counter without spare space stayed on the heap, even when space returned.
  Later notes referred to them, and a loss of the counter then removed their only durable copy.
- **Fix:** They join the first commit that has spare space. If the counter is lost before that, they come from the next peer.
- **Cost:** None.
- **Test:** `RestoredRosterOnFullDiskTest`.
