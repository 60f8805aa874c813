# A note evicted a title although another one's publisher was in range

- **Found:** by a tester. It happened in some runs only.
- **Cause:** the ranking ignored who is in range. In the failing runs the neighbor had also fetched the rare title, which then ranked first with two custodians, one of them wiped. It was not the last copy in those runs.
- **Fix:** titles with a custodian in range go first, and of those the neighbor's own publications, which it never gives up for a note.
  The first guess was that evidence from before a download lost its time. That was true, and is fixed, but 8 of 20 runs still failed.
- **Cost:** 8 bytes of heap for each title.
- **Test:** `FlashDamageTest.urgentNoteEvictsTheTitleWhoseCustodianIsInRange` and `publicationOfANeighborRanksBeforeATitleThatItOnlyHolds`.
