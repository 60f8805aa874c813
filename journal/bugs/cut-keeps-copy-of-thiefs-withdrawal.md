# A cut kept the national copy of a thief's withdrawal

- **Found:** by a tester. `program cut --keep N` left a title withdrawn, as the copy was listed before the publication.
- **Cause:** entries that arrived together were listed log by log, in the order of the logs' random nonces.
- **Fix:** `ChangeListing` puts each `RetractionCopy` directly after its original. One row for both would have changed the API.
- **Cost:** the change still has two rows, and `--except` needs both numbers.
- **Test:** `DistrictCatalogTest.copyOfAWithdrawalIsListedDirectlyAfterItsOriginal`.
