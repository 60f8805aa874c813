# After `keep`, a code joined another facility with its facility's id

- **Found:** by a tester. The nurse read that facility's referrals.
- **Cause:** a code named its facility only by id. A first fix compared villages, which passed if the kept facility was in the worker's own,
  and refused the right one if it was not.
- **Fix:** the record has the facility's roster index (`InvitationBinder`), and the redemption compares it. A record of 0.6.0 gets it before the next change of the roster.
  Villages are still compared for a facility that is yet to be created, or whose id was shared at the issue.
- **Cost:** one more named count in a record, which 0.6.0 stores and merges unread.
- **Test:** `InvitationMergeTest.codeJoinsOnlyItsOwnFacilityOfTwoWithOneId`.
