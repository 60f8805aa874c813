# One reporting resident hid that a small village was cut off

- **Found:** by a tester, from reading. With at most ten devices, the others were `silent` and the village `reporting`.
- **Cause:** The tenth of the residents who may report from elsewhere was rounded down to none.
- **Fix:** From five devices on, it is at least one.
- **Cost:** Such a village's "last heard" is its second latest report. With fewer than five devices, one report still
  makes the others `silent`: two or three stopped handsets are weak evidence of an outage.
- **Test:** `VillageStatusTest.smallVillageIsCutOffAlthoughOneResidentReports`.
