# A note file lacked its photo

- **Found:** by a tester. One member had confirmed the photo of a held-back note. The file stated
  `attachments_complete`, and gave another member no photo.
- **Cause:** The export omitted fragments with a first receipt.
- **Fix:** It includes every fragment that the sender still holds.
- **Cost:** Each spends a token.
- **Test:** `FacilityReferralTest.noteFileHasTheFragmentsThatOnlyAnotherMemberHasConfirmed`.
