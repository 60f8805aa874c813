# Deleting notes on a full disk admits no new one

- **Found:** by a tester, on real nodes. After 600 of 1,500 notes were deleted, an urgent note was still refused.
  Another tester filled a hub's disk of 48 MiB with notes of 60 kB. It relayed nothing afterwards, although it held no note.
- **Cause:** only an erasure shrinks a small database, and a hub has none. Also, an erasure shrinks the database only if over half of it is free, and `DiskSpace` counts free sectors only up to the disk's usable bytes.
- **Open,** with no attempt yet. Shrinking at a lower threshold while the disk is full is the likely fix.
- **Test:** `NearlyFullDiskTest.erasingTwoFifthsOfAFullStoreMakesRoomForANote` and `EvictionSpaceTest`, which are expected to fail.
