# A damage test could flip a bit of the wrong value

- **Found:** by a review of intermittent failures, from reading.
- **Cause:** `NodeIT` searched wrong decryptions too for the four bytes `pam1`, which occur by chance in about 0.06% of runs.
- **Fix:** it searches for nine bytes. `BulkGateTest`, the one test that still had Awaitility's default of 10 s, states its timeout.
- **Test:** `NodeIT.statusNamesANoteThatFlashDamageHit`.
