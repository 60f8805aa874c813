# A note evicted a last copy although another title's custodian was in range

- **Found:** by a tester. It happened in some runs only.
- **Cause:** the ranking used the time of the newest evidence, which was stored on the copy. Evidence that arrived before the download was lost, and presence did not count.
- **Fix:** the time is kept with the evidence, and titles with a custodian in range go first.
- **Cost:** 8 bytes of heap for each title.
- **Test:** `FlashDamageTest.urgentNoteEvictsTheTitleWhoseCustodianIsInRange`.
