# A partly downloaded version never crossed a gateway

- **Found:** by a tester. The gateway forgot the request in the session that stated it.
- **Cause:** a summary lists a pinned partial copy as held, and that counted as satisfied.
- **Fix:** a request that the same summary states is not satisfied.
- **Cost:** none.
- **Test:** `GatewayDemandTest.partlyDownloadedVersionIsStillRequested`.
