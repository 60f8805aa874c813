# Upgrading a copy of a directory erased the original's linked store

A tester copied a 0.3.0 directory with its link, and started the copy. A backup whose name began with `store.db` was
deleted too.

**Cause.** An unreleased fix deleted the old store's files through the link.

**Fix.** That [attempt](upgrade-leaves-linked-store-plaintext.md) is undone.

**Test.** `StoreEncryptionTest.migrationKeepsTheTargetOfALinkThatAnotherDirectoryMayShare`.
