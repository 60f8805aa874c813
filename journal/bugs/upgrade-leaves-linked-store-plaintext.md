# The upgrade from 0.3.0 abandoned a linked store in plaintext

A tester made `store` a symbolic link, upgraded, and deleted a note. The link's target kept its text.

**Cause.** The migration swapped and deleted the link.

**Fix.** None. Testers showed that two attempts lost data, and both were undone. Swapping the link's target deleted
unrelated files there, and failed on a mount point. Deleting the store's files through the link erased the original's
store when a copy of its directory was upgraded.

**Cost.** None. As in 0.4.0, the new store is in the data directory, and the operator must delete the old one.

**Test.** `StoreEncryptionTest.migrationLeavesNoPlaintextBehindALink`, which is expected to fail.
