# The facility burn test rejected a true `single_member`

- **Found:** by facility seed 556.
- **Cause:** The test itself. It removed one of two members and gave the roster to the other, who signed a sole receipt
  for her own note in that step. The checker ran then, but the test counted the members only after the action.
- **Fix:** The checker also reads the authority's present member count. The rule is the same: the facility has had fewer
  than two members, and the sender knew it.
- **Cost:** None.
- **Test:** `BurnTest.soleReceiptInTheStepOfARemovalIsTruthful`. Since [copies have a grace period](../facility-wipes.md#the-grace-period),
  seed 556 passes without reaching this case, and still runs. A review found that its replacement, seed 558, did not
  reach it either. Seed 611 does, and the test now asserts an event for the case itself.
