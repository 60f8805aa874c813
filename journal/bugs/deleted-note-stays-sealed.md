# A member's note to her own facility stayed on her flash after both deletions

- **Found:** by a tester. `vikela inspect` still listed the sealed note, for a key that she holds.
- **Cause:** The copy waits for a second receipt, and neither the outbox's nor the inbox's deletion discarded it.
- **Fix:** The second of the two deletions discards the note's copy and its fragments. Her colleagues get the tombstone.
- **Cost:** None.
- **Test:** `MemberReplyTest.photoForTheOwnFacilityStaysUntilBothLogsHaveDeletedItsNote`.
