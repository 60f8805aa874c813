# Carriers refused a note that a facility's only member had lost

- **Found:** by a review of the rules for routing a delivered note again.
- **Symptom:** The sender knew of the wipe and kept its copy, but only a direct meeting could deliver it.
- **Cause:** A holder's test for a due second receipt counted a member's fence. A taker's test did not, so it answered
  with the first receipt.
- **Fix:** Both use one test. So does the refund of a last token, which any first receipt used to prevent.
- **Cost:** None.
- **Test:** `SoleMemberTest.carrierTakesANoteAgainWhoseReceiptPrecedesAKnownWipe`.
