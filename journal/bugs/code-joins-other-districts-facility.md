# A code for a new facility joined another district's facility with that id

- **Found:** by a tester. The nurse copied that facility's whole inbox, and no conflict was listed.
- **Cause:** an invitation named its facility by id alone.
- **Fix:** its record notes that the facility was new, until this key creates it. If another laptop has created it in another village or district, the code is refused. A check at the merge alone would miss codes that arrive later from another copy.
- **Cost:** one change count for each such facility. Codes of earlier releases have none, and join by id.
- **Test:** `InvitationMergeTest.codeForANewFacilityJoinsNoOtherWithItsId`.
