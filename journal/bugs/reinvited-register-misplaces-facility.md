# A second register left a new facility in its former first member's village

- **Found:** by a tester, who added a first row and repeated `invite --csv`.
- **Cause:** `FacilityVillages` let the stored first member override the village that the register stated.
- **Fix:** A village that is newly stated in that member's own invitation takes precedence. A renewal lists her first.
- **Cost:** None.
- **Test:** `InviteCommandTest.newFacilityFollowsTheFirstMemberOfALaterRegister`.
