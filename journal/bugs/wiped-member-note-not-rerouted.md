# A note was not routed again after its only member was wiped

- **Found:** by a review of the known limits, then shown on real nodes. The sender had a live path to both members after
  the wipe, and the note ended on neither.
- **Cause:** A delivered note got no carriers in the first third of its lifetime, whatever its holder knew. News of a
  fence also reached only the member's village, and those whose new notes reached her.
- **Fix:** A holder ends the suspension, and offers the note again, once it learns that a member was fenced, removed,
  revoked or replaced after the note was saved. The predicate is the one that warns the sender. A member's reset notice
  floods every village. Routing every delivered note at once was not tried again: [facility-wipes.md](../facility-wipes.md)
  has its cost.
- **Cost:** For three days after a member's fence, a session offers 5 more bytes. Every note of that facility that lacks
  a second receipt is routed again.
- **Test:** `OverdueSecondReceiptTest.wipeOfAMemberInAnotherVillageEndsTheSuspension` and
  `removalOfAMemberEndsTheSuspensionOfEarlierNotesOnly`.
- **The script's exit status 2** hides no loss. The script cuts the path as soon as the second member shows the note,
  and then waits for the sender to show `unconfirmed`. If the second receipt wins that race, the note is `confirmed`, and
  the wait times out. In six runs that printed the state at the cut, both members had the note every time. The sender
  had `confirmed` in the one run that timed out, and `pending` in the other five.
