# A directory published two different forms with one id and version

- **Found:** by a tester. Four uploads ran at once, and each had been checked against the catalog before it began.
- **Cause:** the commit that lists a title did not check its content key.
- **Fix:** it does.
- **Cost:** none.
- **Test:** `PublishTest.concurrentUploadsCannotShareAContentKey`.
