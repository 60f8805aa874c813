# A retraction followed a later alias

- **Found:** by a tester. It was `delivered` to a facility that never had the note, and the note stayed unmarked on its
  device.
- **Cause:** A retraction was an ordinary request for the destination's id, so an alias applied to it.
- **Fix:** It goes to the roster entry that its note went to.
- **Cost:** Retracting a note to a revoked device is refused, even if its id is now an alias.
- **Test:** `FacilityReferralTest.retractionGoesToTheDeviceThatHasTheNoteDespiteALaterAlias`.
