# A note evicted the last copy of a suspended title first

- **Found:** by a tester. On a full disk, an urgent note took a suspended title, and left one whose custodian was in range.
- **Cause:** `releaseFlash` evicted suspended copies before it looked at copies in custody.
- **Fix:** a suspended copy ranks with those that have no known custodian, by size.
- **Cost:** none.
- **Test:** `FlashDamageTest.urgentNoteEvictsATitleWithACustodianBeforeASuspendedOne`.
