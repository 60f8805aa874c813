# `sync --revoke-missing` ignored a retired or unknown id, and reported success

- **Found:** by a tester.
- **Cause:** it looked only at working devices.
- **Fix:** it runs `revoke` or `retire` for each named id, lists one that has that standing already, and fails for one that is neither enrolled nor
  invited.
- **Cost:** a repeated command must omit an id that it has uninvited.
- **Test:** `AmbiguousRegisterTest.retiredDeviceIsRevoked`, `withdrawalOfAnUnknownDeviceFails`.
