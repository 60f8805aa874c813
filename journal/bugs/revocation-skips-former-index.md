# Revoking a renumbered phone left its earlier notes valid

- **Found:** by reading, while members learned to copy those notes. A thief's notes from before the repair of a shared index were not quarantined.
- **Cause:** a note's standing comes from the index that it names, and the revocation was signed only at the new one.
- **Fix:** it is signed at the former index too.
- **Cost:** one more entry for such a phone.
- **Test:** `SharedIndexTest.revocationQuarantinesOnlyThatWorkersEarlierReferralOnBothMembers`.
