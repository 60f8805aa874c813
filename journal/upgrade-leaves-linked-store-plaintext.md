# The upgrade from 0.3.0 abandoned a linked store in plaintext

A tester made `store` a symbolic link, upgraded, and deleted a note. The link's target kept its text.

**Cause.** The migration swapped and deleted the link.

**Fix.** It deletes the store's own files through the link, and then the link. A first attempt swapped the link's target
instead. A tester showed that it deleted unrelated files there, failed on a mount point or a trailing slash, and missed
a link to a link, so it was undone.

**Cost.** None. As in 0.4.0, the new store is in the data directory, so move and link it again.

**Test.** `StoreEncryptionTest.migrationDeletesOnlyTheStoresFilesBehindALink`.
