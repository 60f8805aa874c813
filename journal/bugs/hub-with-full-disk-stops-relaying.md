# A hub whose disk has filled stops relaying, even when it is empty again (open)

- **Found:** by a tester. A hub on a 48 MiB disk held no note and relayed none, also after a restart.
- **Cause:** only an erasure shrinks `store.db`. `DiskSpace` counts its free sectors only up to the usable bytes, so the result stays below `RelaySpace.FLASH_RESERVE_BYTES`.
- **Fix:** none yet. Shrinking a sparse database when flash is short should end it; that was not tried.
- **Test:** `EvictionSpaceTest.evictingEveryRowRestoresTheRelayReserve`, expected to fail.
