# `sync` did not correct a replacement's invitation

A tester's register stated the roster's name and village, and the invitation kept its wrong ones.

**Cause.** [The first fix](sync-absent-column-edits-replacement.md) took a value that equals the roster's for an absent
column.

**Fix.** A register names the columns that it states.

**Cost.** None.

**Test.** `SyncCommandTest.absentColumnsLeaveAReplacementsInvitationUnchanged`.
