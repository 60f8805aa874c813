# A restored member takes a revoked member's deletion

**Found by.** A tester.

**Symptom.** A deletion on a revoked handset erased a confirmed referral on every member, through one whose restore had
undone the revocation.

**Cause.** Roster entries were only in the store. The counter proved that some revocation was forgotten, but not whose,
so sessions trusted every peer. Distrusting every peer would stop urgent referrals.

**First attempt.** 512 bytes of the counter named the latest 30 withdrawn handsets. That missed earlier ones and
removals from a facility, and each feature needed its own check, which several lacked.

**Fix.** `RosterBackup` appends each stored entry, its cutoff and the group key to an encrypted file beside the counter.
Each load gives the store and that file what only the other has, before any feature reads the roster. The special checks
are gone. The file reserves space for a full disk, and entries that do not fit a full store stay on the heap.
The first version dropped a sender's warning of a replaced sole member, since restored entries call no listener; a fence
now repeats it.

**Cost.** About 250 bytes for each entry since enrolment, 32 KiB in reserve, one sync for each commit that changes the
roster, and a read of the file at each load. Deleting the store no longer takes a device off a roster's wrong branch:
`counter.roster` and `roster.changes` must go too.

**Test.** `ForgottenRevocationTest.memberTakesNoDeletionFromAWithdrawnMember`, and `RecordFileTest`.
