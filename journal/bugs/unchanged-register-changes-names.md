# An unchanged workbook revoked workers and changed facilities

A tester enrolled from workbooks with 0.4.0, and synced the same files with this release. The id format `000"-2024"`
revoked 7 and invited 007-2024. The facility format `"HC-"#` moved a worker from 12 to HC-12.

**Cause.** 0.4.0 ignored number formats. The check guessed a cell's number from its text, and only for `device_id`.

**Fix.** The workbook is also read without formats. A row is refused if the raw value of its new id is a missing device,
or if that of a formatted village or facility is a name that the programme has.

**Cost.** A workbook is parsed twice. Such a cell must be written as text.

**Test.** `SyncCommandTest.formattedCellDoesNotReplaceItsRawValue`.
