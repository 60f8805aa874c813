# A change between two id formats revoked devices

A tester changed the format `"CHW-"000` to `"CHW-"#`. `sync --revoke-missing` revoked CHW-007 and invited CHW-7.

**Cause.** The check required one of the two ids to be all digits.

**Fix.** `FormattedId` matches ids that differ only in leading zeros. With `--revoke-missing` it also matches a missing id
that contains the new cell's raw number. Without that option, a changed prefix still invites a second device.

**Cost.** None.

**Test.** `SyncCommandTest.formattedIdDoesNotReplaceItsPlainNumber` and `formattedCellDoesNotReplaceItsRawValue`.
