# A reply reached a namesake in another district, and `keep` gave her the other's clinic

- **Found:** by a tester.
- **Cause:** two enrolments of one id were one worker if their names agreed, and ids are often made from names.
- **Fix:** the village and the district must agree too, as for facilities.
- **Cost:** a worker who is enrolled twice in different villages gets no note until `keep`, and then needs `facility add`.
- **Test:** `LaptopMergeTest.namesakeInAnotherVillageGetsNoReplyAndNoFacility`.
