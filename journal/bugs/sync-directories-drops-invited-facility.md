# `sync --directories` dropped an expired invitation's facility

**Found by** a tester, with a register that had no `facility` column. The nurse was enrolled outside her facility.

**Cause.** A data directory's facilities came only from the register.

**Fix.** It inherits those of the expired invitation, as with `enroll`.

**Cost.** None.

**Test.** `InviteCommandTest.dataDirectoryOfSyncKeepsTheFacilityOfAnExpiredInvitation`.
