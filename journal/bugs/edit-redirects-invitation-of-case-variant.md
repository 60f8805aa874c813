# An edit of `Juma` redirected the replacement card of `juma`

**Found by** a tester, with ids that 0.3.0 had enrolled. The card replaced the other worker's handset.

**Cause.** Invitations were looked up regardless of case.

**Fix.** Only a new id's invitation is. A replacement's needs the exact id.

**Cost.** So does its `uninvite`.

**Test.** `InviteCommandTest.editLeavesTheReplacementOfAnIdThatDiffersInCase`.
