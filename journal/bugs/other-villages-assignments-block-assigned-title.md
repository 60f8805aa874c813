# Titles assigned to another village filled a phone

- **Found:** by a tester. Her own assigned title got `no_space` beside 28 titles in custody.
- **Cause:** `DownloadPlanner.isWithinQuota` exempted every assigned title, whatever its audience.
- **Fix:** beyond the common limit, such a download starts only if it fits within 80% of the cache beside the pinned copies. At 70% alone, unrequested titles would keep these out.
- **Cost:** a nearly full phone carries fewer titles to other villages. Titles with an open request still have no limit.
- **Test:** `DistrictCatalogTest.titlesAssignedToAnotherVillageLeaveRoomForARequest`.
