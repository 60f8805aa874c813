# Moving one worker moved her village's invited workers

**Found by** a tester. `sync` moved a village's only enrolled worker, and an invitation with no row followed her.

**Cause.** Only working devices counted as residents, so the move looked like a corrected name.

**Fix.** An open invitation whose village the register does not state keeps that village, as a device does.

**Cost.** To rename a village, the register must list its invited workers too. Otherwise the preview shows a move, and
warns that the village's alerts reach nobody.

**Test.** `VillageRenameTest.moveLeavesAnUnlistedInvitationInItsVillage`.
