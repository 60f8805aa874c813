# A member's upgrade accepted a thief's note and retraction for the whole facility

- **Found:** by a tester. A colleague's quarantine and dispute ended with no decision by anybody.
- **Cause:** `InboxConverter` stored the verdicts that 0.5.0 drew from dates as `DECIDED`, which is a person's and is shared.
- **Fix:** it carries only marks and acceptances. An `answered` mark now counts as handling, as it does in live code. The acceptances that `8622837a`
  invented cannot be repaired: they equal a colleague's, and a merge would restore them.
- **Cost:** the upgrade quarantines a revoked handset's notes that nobody had handled, and disputes its retractions. For 0.3.0, which has no marks,
  that is its notes of the last day, or week if urgent. `CapturedRelease` expects exactly those changes.
- **Test:** `InboxConverterTest.revokedHandsetsNoteStaysValidOnlyIfSomeoneHandledIt`,
  `EarlierReleaseTest.notesThatOnlyADateKeptValidAreWholeOnceAccepted`.
