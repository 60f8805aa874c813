# The upgrade from 0.4.0 changed a referral's sender

**Found by** a tester. The programme had been restored under 0.4.0, and the reply went to another worker.

**Cause.** Devices [ignored a second id at one index](restored-roster-reattributes-referrals.md), which 0.4.0 had applied.

**Fix.** That rule was reverted, so the highest version is in force, as in 0.4.0.

**Test.** `LongerBranchTest.highestVersionOfAnIndexIsInForce`.
