# A truncated row edited an invitation

A tester cut an invited device's row short, and `sync` removed its facility and its right to publish.

**Cause.** [The check](sync-accepts-truncated-row.md) covered enrolled devices only.

**Fix.** It covers invited ones too.

**Cost.** None.

**Test.** `SyncCommandTest.truncatedRowEditsNoInvitation`.
