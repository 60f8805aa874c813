# A hub filled with delivered notes, and refused urgent ones

- **Found:** by a tester, on real nodes. With one member of the hospital off, 6,128 notes of 64 KiB arrived and then none.
- **Cause:** a carrier keeps a delivered copy for the second member. `RelayQuota` and `SourceQuotas` charged it like an undelivered one, and nothing evicted it.
- **Fix:** a delivered copy is charged to nobody. `RelaySpace` evicts the oldest when the buffer is over capacity, and 256 when an undelivered copy is refused for lack of flash.
  A delivered copy is itself admitted only below three quarters of the capacity, unless its holder may be lost, so no two replace each other.
  Such a refusal no longer makes the giver skip the stream's undelivered notes. Fragments and statuses follow the same rules in their own space.
- **Rejected:** evicting on demand within the refused stream. Three quotas can refuse a note, and each would need its own victim.
- **Cost:** about 50 bytes of heap for each delivered copy. A member whose only source was a full hub gets the oldest notes later, from their senders or a colleague. No format changed.
- **Test:** `DeliveredCopyTest`, `RelaySpaceTest`.
