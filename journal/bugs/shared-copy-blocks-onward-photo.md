# A reply's shared copy kept its photo from another facility

- **Found:** by a tester. A nurse served a ward and a laboratory, and got the ward's copy of an onward referral before the
  referral itself. The laboratory's other member never got the photo from her.
- **Cause:** Both use one attachment set, which named the ward and rejected fragments for the laboratory. Only a reply to
  the device itself took the set over.
- **Fix:** A reply to one of its facilities does so too. Fragments that she has from the copy enter that facility's feed once
  she gets their sealed forms or a colleague's summaries.
- **Cost:** One more read for each fragment that a colleague offers.
- **Test:** `OnwardReferralTest`, with `copyErased` false.
