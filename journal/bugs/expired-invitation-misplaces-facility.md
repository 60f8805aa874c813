# An expired invitation decided a facility's village

A tester enrolled a new facility's only member, and it was created in the village of a worker whose invitation had
expired.

**Cause.** `enroll` read invitations in every state.

**Fix.** It skips expired ones.

**Cost.** None.

**Test.** `InviteCommandTest.expiredInvitationDecidesNoFacilitysVillage`
