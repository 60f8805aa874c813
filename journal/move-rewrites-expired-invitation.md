# A move changed an expired invitation

A tester moved a village's only enrolled worker, and an expired invitation moved with her.

**Cause.** Only open invitations kept `sync` from taking the move for a rename.

**Fix.** Expired ones do too.

**Cost.** A rename needs their rows, or their `uninvite`.

**Test.** `InviteCommandTest.moveLeavesAnExpiredInvitationInItsVillage`
