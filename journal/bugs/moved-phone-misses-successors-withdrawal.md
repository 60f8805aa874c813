# A moved phone served version 1 after version 2 was withdrawn

- **Found:** by a tester. The chart still opened as `outdated`, with no notice.
- **Cause:** a `RetractionCopy` applied only to a known title, and she never learns of version 2.
- **Fix:** it also applies to a version that an applied replacement of the same district names, along the whole chain.
  The notice then vanished with the district's logs if that was her last copy, so `ForeignTitles` keeps them until she opens it.
- **Cost:** the phone lists those ended versions too.
- **Test:** `DistrictCatalogTest.movedDeviceHearsOfTheWithdrawalOfALaterVersion`.
