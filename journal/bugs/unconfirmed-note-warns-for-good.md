# An `unconfirmed` note warned for good, although two members had it

**Found by** reading the rules for the false warning of a deleted note in the outside check, seed 8047. That run was not repeated.

**How it showed.** Two members met only after the note's grace period, so no second receipt was issued. Its sender was warned that it may be lost, also after both had receipted later notes, and after the clinic had deleted it.

**Cause.** That warning ignored the coverage in later receipts.

**Fix.** It ends while two surviving members cover the note, or its shared tombstone. `replication` stays `unconfirmed`, since coverage is unsigned and deletes no copy.

**Cost.** None.

**Test.** `SurvivingHolderTest`.
