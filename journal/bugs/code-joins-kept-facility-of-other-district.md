# After `keep`, a code joined the other district's facility

- **Found:** by a tester. The nurse read that facility's referrals.
- **Cause:** only facilities that were new at the issue were checked.
- **Fix:** a change that gives an id a second facility, or closes one of several, subjects its codes to the same check of village and district.
- **Cost:** a member from another village than the facility needs a new code.
- **Test:** `InvitationMergeTest.codeForAClosedFacilityJoinsNoKeptOneWithItsId`.
