# A new resident misses her village's alert after its change of district (open)

- **Found:** by a tester. A worker who was enrolled after the change listed only later alerts, while her neighbour kept the earlier one.
- **Cause:** `FormerDistricts` reads only the device's own roster entries, not those of its village's residents.
- **Test:** `DistrictCatalogTest.workerWhoJoinsAVillageAfterItsChangeOfDistrictGetsItsAlert`, which is expected to fail.
