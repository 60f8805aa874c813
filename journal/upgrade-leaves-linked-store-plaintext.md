# The upgrade from 0.3.0 abandoned a linked store in plaintext

A tester made `store` a symbolic link, upgraded, and deleted a note. The link's target kept its text.

**Cause.** The migration swapped and deleted the link.

**Fix.** It swaps the target, so the store stays on its disk.

**Cost.** The target's parent must be writable, and the target cannot be a mount point. Otherwise the start fails, and
the store is unchanged.

**Test.** `StoreEncryptionTest.linkedStoreIsMigratedAtItsTarget`.
