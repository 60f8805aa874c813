# The first cut after an upgrade kept what a thief did after his revocation

- **Found:** by a tester. His withdrawal deleted a title everywhere, and his alert rang.
- **Cause:** `CutSigner` did not take a revocation of 0.5.0 for one, and the migration deleted the entries' arrival times.
- **Fix:** it asks for the handset's standing, and `Format2Catalog` keeps the arrivals. It omits those of a handset that the device knew to be
  revoked: 0.5.0 has deleted the later entries, and months of uncounted downtime would make genuine ones look late.
- **Cost:** about 10 bytes for each part of a catalog page.
- **Test:** `RosterPushTest.upgradeKeepsTheArrivalTimesFromWhichACutIsProposed`, `firstPushAfterAnUpgradeSignsACutThatChangesNoTitle`.
