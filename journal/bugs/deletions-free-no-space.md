# Deleting notes on a full disk admits no new one

- **Found:** by a tester, on real nodes. After 600 of 1,500 notes were deleted, an urgent note was still refused.
- **Cause:** an erasure shrinks the database only if over half of it is free, and `DiskSpace` counts free sectors only up to the disk's usable bytes.
- **Open,** with no attempt yet. Shrinking at a lower threshold while the disk is full is the likely fix.
- **Test:** `NearlyFullDiskTest.erasingTwoFifthsOfAFullStoreMakesRoomForANote`, which is expected to fail.
