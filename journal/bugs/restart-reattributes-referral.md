# A restart changed a referral's sender

**Found by** a tester. The reply went to another worker.

**Cause.** Devices [ignored a second id at one index](restored-roster-reattributes-referrals.md).
A running device took entries in their order of arrival, and a load in version order.

**Fix.** That rule was reverted, so the highest version is in force, as in 0.4.0.

**Test.** `LongerBranchTest.highestVersionOfAnIndexIsInForce`.
