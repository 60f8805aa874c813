# An unchanged workbook invited a revoked worker

A tester revoked 7 with 0.4.0. Its cell had the format `00`, so `sync --apply` invited 07 after the upgrade.

**Cause.** The check for reformatted ids skipped revoked devices.

**Fix.** `RegisterReader.addRow` refuses a formatted new id whose raw value is a known device, revoked or not.
If the format of a revoked 007 is cleared, 7 is [refused too](cleared-format-revokes-in-two-syncs.md).

**Cost.** A new 07 beside a known 7 must be written as text. A new unnamed 7 beside a revoked 007 must first be given to `invite` as an argument.

**Test.** `FormattedIdTest.formattedIdDoesNotDuplicateItsRawValue` and `clearedFormatAddsNoDevice`.
