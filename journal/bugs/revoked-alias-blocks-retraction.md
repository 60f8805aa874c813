# A resend to a revoked alias could not be retracted

- **Found:** by a tester, as a regression of [the fix for aliases](alias-splits-retraction.md). `clinic` became an alias and was
  revoked. Retracting a resend that had reached the facility failed with `destination_revoked`.
- **Cause:** the retraction now covered the first note too, and the outbox rejected that one before the resend's turn.
- **Fix:** copies with a revoked destination are skipped. Retracting such a copy retracts the others, and its `retracted_by`
  names the last of their retractions. If there is no other, the request is rejected as before.
- **Cost:** none.
- **Test:** `FacilityRecallTest.revokedAliasDoesNotBlockTheRetractionOfAResend`.
