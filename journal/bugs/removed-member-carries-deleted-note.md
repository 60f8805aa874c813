# A removed member carries a sealed copy of a note that she has deleted

**It is not fixed.** Release 0.4.0 passes the same steps, so it is a regression.

- **Found:** by a tester, with [the outside check](../four-machine-faults.md#the-repeat-on-one-machine), seed 191. A member showed
  a note, was removed, met its sender again and deleted the note. `vikela inspect` still listed a copy, sealed for a key that
  she had as a member. It stays until the second receipt or its expiry.
- **Cause:** she takes the note as an ordinary carrier, and a deletion leaves carried copies. Probably
  [routing the note again on a removal](wiped-member-note-not-rerouted.md) exposed this; it was not bisected.
- **Attempt, reverted:** `NoteIntake` refused to carry a note that the inbox had. No copy stayed, but where she was the sender's
  only carrier, the referral never reached the facility. That is worse.
- **Second attempt, reverted:** The deletion discarded the copy. That cut the same path if she deleted before her next contact.
- **Why both fail:** At the deletion, her state is the same whether or not she is the only path. Delivery needs the bytes, and
  erasure forbids them. Only a form that she cannot open would serve both, and sealing for the facility's new key changes
  the id and the receipt that let the copy travel. That was not built.
- **Tests:** in `FacilityRosterChangeTest`, `removedMemberKeepsNoCopyOfDeletedNote` is expected to fail.
  `noteReachesFacilityIfRemovedMemberIsItsOnlyCarrier` failed with each attempt.
