# A move changed an expired invitation

A tester moved a village's only enrolled worker, and an expired invitation moved with her.

**Cause.** Only open invitations kept `sync` from taking the move for a rename.

**Fix.** Expired ones do too if they have a row. [One without a row](expired-invitation-blocks-rename.md) keeps its village.

**Cost.** None.

**Test.** `InviteCommandTest.moveLeavesAnExpiredInvitationInItsVillage`
