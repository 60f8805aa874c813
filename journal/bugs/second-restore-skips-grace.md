# A second restore gave a restored note no grace period

- **Found:** by a tester. The member showed a false gap and a quarantined note, though her colleague had both notes.
- **Cause:** A note that an earlier fence had kept still had that fence's time.
- **Fix:** `RestoredNotes` stamps all of its notes at each fence.
- **Cost:** If no peer has the note, each restore delays it by a grace period.
- **Test:** `RestoredMemberTest.secondRestoreRestartsTheGracePeriod`.
