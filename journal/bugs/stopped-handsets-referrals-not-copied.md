# A colleague never got the referrals of a handset that lost a concurrent replacement

- **Found:** by a tester. One member had the referral, and the other had not even a placeholder.
- **Cause:** two handsets had one generation, and a copied note was verified with the winner's keys only.
- **Fix:** `Membership.verifyHandset` tries each valid key of the generation, for copies, attachments, onward grants and proofs of origin. It does not try the keys of another id at a shared index, whose note would get the wrong sender.
- **Cost:** one more verification for such a note.
- **Test:** `LaptopConflictTest.colleagueCopiesTheReferralOfAHandsetThatLosesAConcurrentReplacement`.
