# Deleting a `damaged` entry erased the intact note

- **Found:** by a tester, from the code, and confirmed by a test. A member deleted the entry of her damaged copy, and her
  colleague lost the intact referral.
- **Cause:** The entry is the note's own row, so its deletion is shared, and also covers a repaired successor.
- **It is not fixed.** A trial passed both tests: the deletion was local, like a former member's, and got 409 after a repair.
- **Test:** `DamagedEntryDeletionTest`, which is expected to fail.
