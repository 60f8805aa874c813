# A village's live alert disappeared when its devices changed district

- **Found:** by a tester. One phone lost the alert with no notice, and the other never got it.
- **Cause:** the alert is in the former district's log, which a moved phone deleted, or never asked for.
- **Fix:** a phone that changes district and stays in its village replicates the former district for 14 days, and then for as long as that has a live alert for the village. Signing the alert again for the nation would need its publisher, and could outrun a withdrawal.
- **Cost:** one more catalog for that time, and one row. Two tests of the logs' deletion now move the phone to another village too.
- **Test:** `DistrictCatalogTest.villageThatChangesDistrictKeepsItsAlertUntilThatExpires`.
