# An expired alert stayed active after the phone had been off

- **Found:** by a tester. A peer had proved 20 days of downtime.
- **Cause:** the catalog read its expiries again only if a title had a lifetime.
- **Fix:** it also does so for live alerts.
- **Cost:** none.
- **Test:** `VersionTest.downtimeThatAPeerProvesCountsTowardsAnAlertsExpiry`.
