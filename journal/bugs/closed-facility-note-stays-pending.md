# A note for a closed facility stayed `pending`

- **Found:** by a tester. A note had the second receipt for its text, and its photo was on one member, when the facility
  was closed. It stayed `pending` with no copy and no warning, and could not be deleted. Release 0.4.0 does the same.
- **Cause:** [the fix for a withdrawn sender](withdrawn-sender-stays-pending.md) missed that a revoked destination also purges the copies.
- **Fix:** `FacilityOutbox.findReplication` returns `unconfirmed` for it, so it is also `loss_suspected`. There is no cost.
- **Test:** `FacilityRosterChangeTest.closureLeavesNoteUnconfirmedIfOneMemberHasItsAttachment`.
