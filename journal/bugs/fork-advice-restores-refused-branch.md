# After a refused fork, the error advised restoring the refused branch

**Found by** a tester, as a lead that a script with real processes confirmed. The restored `roster.bin` was a prefix of the copy, which had the refused changes.

**Cause.** The laptop could not learn which branch the devices follow.

**Fix.** The error first names `push`, which [takes the device's entries](restore-on-another-machine-reuses-index.md),
replaces the copy, and says that the refused changes must be repeated.

**Cost.** None.

**Test.** `RosterCopyTest.pushAfterARefusedForkTakesTheDevicesBranch`.
