# Deleting a `damaged` entry erased the intact note

- **Found:** by a tester, from the code, and confirmed by a test. A member deleted the entry of her damaged copy, and her
  colleague lost the intact referral.
- **Cause:** The entry is the note's own row, so its deletion was shared, and also covered a repaired successor.
- **Fix:** The deletion is local, like a former member's, also when it is retried. After a repair as a new entry it gets 409.
- **Cost:** That member does not get the note back. A member who
  rejoins cannot share a deletion from her absence by repeating it.
- **Test:** `DamagedEntryDeletionTest`.
