# `sync` read an id with the format `"CHW-"#` as a bare number

A tester's `sync --apply --revoke-missing` revoked CHW-7 and CHW-8, and invited 7 and 8.

**Cause.** Only formats of literals and zeros that ended with a zero were applied. The
[check of reformatted ids](format-with-digit-revokes-devices.md) covered only known ids that were all digits.

**Fix.** A register's formats may have `#`, `?`, `General`, suffixes, padding, colours and several sections. A plan's
workbook is read as before, since its numbers have units. The check works in both directions and allows a suffix, so
an unsupported format, or a CSV export without formats, is refused.

**Cost.** An id that was enrolled as a bare number from such a cell must now be written as text.

**Test.** `WorkbooksTest.identifierIsReadAsShown`, `SyncCommandTest.formattedIdDoesNotReplaceItsPlainNumber`.
