# A blank cell reverted a replacement's invitation

A tester's blank name and village cells gave the invitation its predecessor's values.

**Cause.** A column counted as stated for all rows, even where it was blank.

**Fix.** A register names the stated cells of each row.

**Cost.** None.

**Test.** `SyncCommandTest.absentColumnsLeaveAReplacementsInvitationUnchanged`.
