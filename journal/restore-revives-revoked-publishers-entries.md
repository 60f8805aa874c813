# A restore revives a thief's alert and title

A tester restored a backup from before they were discarded. After one uninformed peer, they had no mark.

**Cause.** From reading: only imported pages are checked against the counter's revocations, and stored entries are not.

**Fix.** None was tried.

**Test.** `RevokedPublisherTest.restoreRevivesNoDiscardedEntry`, which is expected to fail.
