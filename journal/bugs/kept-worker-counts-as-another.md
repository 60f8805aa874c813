# A worker who was enrolled twice counted as two

- **Found:** by a tester. `keep` left her out of her facility, and after a move replies to her earlier notes were refused.
- **Cause:** an empty district counted as another, and only her present details were compared.
- **Fix:** an empty district matches any, and any entry of the kept enrolment can match the earlier one.
- **Cost:** none.
- **Test:** `LaptopConflictTest.keptWorkerWithoutADistrictHasHerFacilityAndHerNotesAfterAMove`.
