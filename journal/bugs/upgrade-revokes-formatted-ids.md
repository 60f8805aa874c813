# Reading number formats revoked enrolled devices

A tester enrolled from a workbook with 0.4.0, which read `007` as 7. After the upgrade, `sync --revoke-missing` revoked
7 and invited 007.

**Cause.** [Formats are now applied](sync-misreads-formatted-id.md), which changes such an id.

**Fix.** `sync` refuses a new id whose number is an enrolled id that the register lacks.

**Cost.** None.

**Test.** `SyncCommandTest.formattedIdDoesNotReplaceItsPlainNumber`.
