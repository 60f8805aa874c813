# A village's age was never marked as a lower bound

A tester switched headquarters off for six days. A village was then "heard 2.3 days ago", although it was 8.5.

**Cause.** `VillageStatus` dropped the uncertainty of its devices' ages.

**Fix.** A village has `heard_age_uncertain` if an uncertain age could change its own. The app and the command already
display that field.

**Cost.** None.

**Test.** `FleetTest.ageIgnoresWallClocksAndCountsProvenDowntime`.
