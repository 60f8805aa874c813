# Headquarters' new version replaced another district's title

- **Found:** by a tester. The office replaced two districts' lists of one name in turn. The second became national, and replaced the first.
- **Cause:** every own listing of the name was a predecessor, and their scopes were joined.
- **Fix:** own listings are predecessors only in the scopes of the title that `replaces` names, or that already list the content. If neither tells, and the name is in several districts, the request gets 409. Publishing a live title again keeps its scope.
- **Cost:** one more refusal.
- **Test:** `DistrictCatalogTest.officesNewVersionReplacesOnlyItsDistrictsTitleOfThatName`.
