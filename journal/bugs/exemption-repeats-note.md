# The end of a quarantine gave an app the same referral twice

- **Found:** by a tester. A cursor read a copied referral, a revocation quarantined it, and
  [a colleague's exemption](earlier-referral-stays-quarantined.md) appended it again.
- **Cause:** That change treated every quarantined entry as one that no app had read.
- **Fix:** It is undone, and the facility checker again fails the successor of a revocation's quarantine.
- **Cost:** The earlier bug is open again.
- **Test:** `QuarantineExemptionTest.entryThatWasAMessageGetsASuccessorOnlyByAcceptance`.
