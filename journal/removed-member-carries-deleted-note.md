# A removed member carries a sealed copy of a note that she has deleted

**It is not fixed.** Release 0.4.0 passes the same steps, so it is a regression.

- **Found:** by a tester, with [the outside check](four-machine-faults.md#the-repeat-on-one-machine), seed 191. A member showed
  a note, was removed, met its sender again and deleted the note. `vikela inspect` still listed a copy, sealed for a key that
  she had as a member. It stays until the second receipt or its expiry.
- **Cause:** she takes the note as an ordinary carrier, and a deletion leaves carried copies. Probably
  [routing the note again on a removal](wiped-member-note-not-rerouted.md) exposed this; it was not bisected.
- **Attempt, reverted:** `NoteIntake` refused to carry a note that the inbox had. No copy stayed, but where she was the sender's
  only carrier, the referral never reached the facility. That is worse. Discarding the copy at the deletion would cut the same path.
- **Tests:** in `FacilityRosterChangeTest`, `removedMemberKeepsNoCopyOfDeletedNote` is expected to fail.
  `noteReachesFacilityIfRemovedMemberIsItsOnlyCarrier` failed with the attempt.
