# A note on one lost member ignored a live path to another

- **Found:** by a review of the rules for routing a delivered note again.
- **Symptom:** The sender had the note and a live path to a member who lacked it, and sent nothing. That happened in
  the first third of the lifetime if the first member's phone had simply died, and at any age with no spare token.
- **Cause:** The suspension also applied to live paths. Transit skipped every note with a receipt, and a carrier that
  knew the receipt dropped the body.
- **Fix:** The suspension applies only to the router. A note whose suspension has ended enters transit, after those with
  no receipt, and carriers forward it. A suspended one does not, as every attempt would repeat its photos during a shift.
- **Cost:** One more copy on each live path to a facility, until the second receipt.
- **Test:** `OverdueSecondReceiptTest.suspendedNoteFollowsALivePathAfterItsMemberFailsSilently` and
  `overdueNoteWithNoSpareTokenFollowsALivePath`.
