# 32 requests that could not be met hid every later one

- **Found:** by a tester. A chart that fitted never crossed a gateway.
- **Cause:** a summary stated the oldest 32.
- **Fix:** beyond 32, those with an obstacle are left out. The oldest 16 are always stated, and the others take turns by the hour.
- **Cost:** of more than 32 requests, the 17th to 32nd are stated less often.
- **Test:** `GatewayDemandTest.requestFollowsManyThatCannotBeMet`.
