# A programme of `8622837a` with an invitation refused every change

- **Found:** by a tester. A stolen phone could not be revoked.
- **Cause:** that build wrote its invitations into `roster.bin` as gzip, which `InvitationSet` took for an unknown format.
- **Fix:** `Release050Invitations` reads that trailer, and the next save replaces it. `invitations.json` outranks it, as it did then; without that
  file the codes are unconfirmed, like those of any backup.
- **Cost:** none.
- **Test:** `EarlierProgramTest.invitationsInAnEarlierTrailerSurviveARevocation`, and every test of `CapturedRelease`, which now has directories of
  that build.
