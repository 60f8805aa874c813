# A replaced onward form stayed set aside

- **Found:** by a tester, on real nodes.
- **Showed:** the clinic's warning arrived before its correction. The outdated form stayed under "Set aside", where retention spared it.
- **Cause:** the forwarder sets a form aside for a warning or an erased correction, and nothing cleared that mark.
- **Fix:** an OpenRosa forwarder clears such a mark once the entry has `corrected_by` or `retracted_by`.
- **Cost:** one more change of the mark.
- **Test:** `OriginWarningTest.formLeavesSetAsideOnceTheInboxShowsItAsOutdated`.
