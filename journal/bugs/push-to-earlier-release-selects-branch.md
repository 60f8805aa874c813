# A push to a 0.4.0 device selected a branch that it did not have

**Found by** a tester. A conflicting duplicate replaced the roster's copy, and the directory that the devices followed was refused.

**Cause.** An accepted upload counted as agreement, but 0.4.0 compares no entries.

**Fix.** A roster that conflicts with the copy is not pushed to a device without `GET /v1/roster/entries`.

**Cost.** Only a device of this release can resolve such a conflict.

**Test.** `RosterCopyTest.deviceThatDetectsNoForkSelectsNoBranch`.
