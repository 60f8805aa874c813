# `enroll` of an invited second member created the facility in her village

- **Found:** by a tester.
- **Cause:** `enroll` inherited only the facility's id from her invitation.
- **Fix:** It creates the facility in the invitations' village, unless it also enrols the first invited member.
- **Cost:** None.
- **Test:** `InviteCommandTest.enrollingTheSecondMemberCreatesTheFacilityInItsInvitedVillage`.
