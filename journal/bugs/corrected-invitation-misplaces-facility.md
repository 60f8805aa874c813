# A facility was created in its first member's former village

- **Found:** by a tester, who corrected an invited nurse's village with `sync` before she enrolled.
- **Cause:** Each invitation stores the village of a facility that it may create, and no correction updated that.
- **Fix:** `FacilityVillages` recomputes it in all of the facility's invitations whenever they are saved. That also
  covers a register without a facility column, and a first member who is uninvited.
- **Cost:** None. A facility that already exists needs `program edit --village`.
- **Tests:** `InviteCommandTest.newFacilityFollowsItsFirstMembersCorrectedVillage` and
  `newFacilityFollowsTheNextMemberOnceTheFirstIsUninvited`.
