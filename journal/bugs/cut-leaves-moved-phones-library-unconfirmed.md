# A cut made a moved phone's library unconfirmed

- **Found:** by a tester. Every title was `unconfirmed`, and ODK's form list got 503.
- **Cause:** `RetractionCounts` counted an applied `RetractionCopy` but not a suspended one, so the reload found a retraction forgotten.
- **Fix:** only originals count. Counting every stored copy would let any district's replacement make a restored phone unconfirmed.
- **Cost:** a restored phone notices a forgotten copy only while `WithdrawnTitles` still names its title.
- **Test:** `DistrictCatalogTest.cutOfACopiedWithdrawalLeavesAMovedDeviceConfirmed`.
