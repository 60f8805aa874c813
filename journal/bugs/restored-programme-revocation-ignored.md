# A restored programme's revocation was ignored

**Found by** a tester. The revoked worker's note showed as enrolled.

**Cause.** Devices [ignored an entry of a lower generation](restored-roster-readmits-replaced-handset.md), even a revocation.

**Fix.** That rule was reverted, so the highest version is in force, as in 0.4.0.

**Test.** `LongerBranchTest.revocationOfTheOldHandsetAppliesToItsReplacement`.
