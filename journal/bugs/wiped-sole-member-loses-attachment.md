# A sender deleted a photo that its wiped only member lacked

- **Found:** by a tester. The member had confirmed the photo of a held-back note before her wipe. The note's receipt
  then made the sender delete the fragments.
- **Cause:** Fragment receipts from before the member's fence were trusted.
- **Fix:** The fragments of a note that may precede a member's fence stay, and are offered, until they expire.
- **Cost:** At a facility with one member they get no second receipt, so they use flash and airtime until then.
- **Test:** `SoleMemberTest.fragmentsWhoseReceiptsPrecedeAWipeOutliveTheirNotesReceipt`.
