# The burn checker missed a copy on a restored disk

- **Found:** by `BurnTest`, seed 5323 with cancellations: "the last copy was dropped".
- **Cause:** the checker. A custodian had been restored and had not started. Its flash had the whole title, in custody, but
  it counted neither as a holder nor as a lost custodian.
- **Fix:** that copy counts, and the device's load must keep it.
- **Cost:** none; the product is unchanged.
- **Test:** `PromiseMonitorTest.copyOnARestoredDiskCountsBeforeItsDeviceStarts` and `loadOfARestoredDiskMustKeepTheLastCopy`.
