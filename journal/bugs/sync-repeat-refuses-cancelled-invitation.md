# A repeated `sync --revoke-missing` failed for an id that was only invited

- **Found:** by a tester. It exited with 2.
- **Cause:** nothing named the id once its invitation was cancelled.
- **Fix:** the set of cancellations keeps the id.
- **Cost:** those bytes for each uninvited id.
- **Test:** `AmbiguousRegisterTest.onlyNamedDevicesAreWithdrawn`, which repeats the whole command again.
