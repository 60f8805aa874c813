# The upgrade deleted unrelated files beside a linked store

A tester kept a report in the link's target, and it was gone after the first start.

**Cause.** An unreleased fix swapped and deleted the whole target.

**Fix.** That [attempt](upgrade-leaves-linked-store-plaintext.md) is undone.

**Cost.** None.

**Test.** `StoreEncryptionTest.migrationKeepsTheTargetOfALinkThatAnotherDirectoryMayShare`.
