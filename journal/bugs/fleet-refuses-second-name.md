# `fleet --assignment` refused names that other commands accept

- **Found:** by a tester. It said that a title was not assigned, given its second name or the part after a slash.
- **Cause:** It compared only the title's main name, whole.
- **Fix:** It then tries every live name, and last the part after a slash.
- **Cost:** Those queries list the catalog.
- **Test:** `FleetCommandTest.assignmentIsSelectedByAnyNameOfItsTitle`.
