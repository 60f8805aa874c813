# A hidden sheet was read in place of the visible register

- **Found:** by a tester. Last year's sheet put a former nurse into a facility.
- **Cause:** `Workbooks` ignored a sheet's visibility.
- **Fix:** it reads only visible sheets, for the planner too.
- **Cost:** none.
- **Test:** `AmbiguousRegisterTest.hiddenSheetIsNotRead`.
