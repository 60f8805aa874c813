# A formatted id cancelled its invitation

A tester invited 7 with 0.4.0. After the upgrade, `sync --revoke-missing` read 007 and cancelled the code.

**Cause.** [The check](upgrade-revokes-formatted-ids.md) covered enrolled ids only.

**Fix.** It covers invited ones too.

**Cost.** None.

**Test.** `SyncCommandTest.formattedIdDoesNotReplaceItsPlainNumber`.
