# An unchanged workbook invited a revoked worker

A tester revoked 7 with 0.4.0. Its cell had the format `00`, so `sync --apply` invited 07 after the upgrade.

**Cause.** The check for reformatted ids skipped revoked devices.

**Fix.** `RegisterReader.addRow` refuses a formatted new id whose raw value is a known device, revoked or not.

**Cost.** A new 07 beside a known 7 must be written as text.

**Open.** If the format of a revoked 007 is cleared, 7 is invited. The same row results when an operator revokes 007 in
order to use 7, as the refusal advises. No fix was tried.

**Test.** `SyncCommandTest.formattedIdDoesNotDuplicateItsRawValue`; `clearedFormatDoesNotInviteARevokedDevice` is expected to fail.
