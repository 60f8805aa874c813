# A renewed invitation lost its facility

A tester's `sync` with no `facility` column renewed an expired invitation. The nurse then enrolled into no facility.

**Cause.** The new invitation was built from the row alone.

**Fix.** It starts from the expired one, by the rule that edits an open one.

**Cost.** None.

**Test.** `SyncCommandTest.expiredInvitationIsRenewedWithItsFacility`.
