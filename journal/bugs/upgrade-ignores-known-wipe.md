# A wipe that a sender had heard of under 0.4.0 gave no warning

- **Found:** by a tester.
- **Cause:** only a new announcement marked `single_member` notes.
- **Fix:** the first start also applies the stored announcements of 0.4.0, which lack tag 2, and rewrites them.
- **Cost:** one commit. A note that was written before the wipe and delivered after it gets the warning too, as 0.4.0
  did not record which.
- **Test:** `SoleMemberTest.wipeThatWasKnownBeforeAnUpgradeWarns`.
