# After a push of a backup, a revocation did not rotate the group key

**Found by** a tester, who pushed a backup from a spare laptop. It signed generation 3, and the original's next revocation signed 2.

**Cause.** The original advanced one generation for each command, and the backup one for each recovered withdrawal.
Devices ignore a lower generation, so the revoked handset kept their key.

**Fix.** The generation is the number of withdrawals in the roster, in every copy. No earlier release signed a higher one.

**Cost.** A command that revokes n handsets uses n of the 65,536 generations.

**Test.** `RosterCopyTest.revocationAfterAPushOfABackupRotatesTheGroupKey`.
