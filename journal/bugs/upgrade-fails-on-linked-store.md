# The upgrade failed or kept plaintext for some linked stores

A tester's node exited at each start if the link's target was a mount point or ended in a slash. A link to a link kept
its plaintext.

**Cause.** An unreleased fix renamed the link's literal target.

**Fix.** That [attempt](upgrade-leaves-linked-store-plaintext.md) is undone.

**Cost.** None.

**Test.** `StoreEncryptionTest.migrationKeepsTheTargetOfALinkThatAnotherDirectoryMayShare`.
