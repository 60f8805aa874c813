# A worker who was never a member read a facility's referrals

**Found by** a tester. A restored programme had added another worker to the facility.

**Cause.** Both branches gave out one index, and a facility names its members by index.

**Open** once the roster has forked. [The attempt](restored-roster-reattributes-referrals.md) to ignore a second id at one index failed.

**Fix on the same machine.** The programme [refuses to change an outdated roster](restored-roster-reattributes-referrals.md).
The tester's case stops at that refusal.

**Test.** `LongerBranchTest.otherDeviceAtTheSameIndexTakesOverNothing`, expected to fail.
