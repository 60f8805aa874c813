# `sync` reset a replacement's name and right

A tester invited a replacement with a new name and the right to publish. `sync` with neither column removed both.

**Cause.** An absent value was filled in from the old handset's entry, and then applied to the invitation.

**Fix.** The invitation takes only a name or village that differs from the roster's, and a right that the register
states.

**Cost.** None.

**Test.** `SyncCommandTest.absentColumnsLeaveAReplacementsInvitationUnchanged`.
