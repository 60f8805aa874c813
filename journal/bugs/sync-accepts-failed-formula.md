# A failed formula became a village

A tester saw `sync` propose the village `#N/A`.

**Cause.** An error value was read as text.

**Fix.** `CsvRow` refuses a spreadsheet's error value in any column that is read, in workbooks and in CSV exports.

**Cost.** None.

**Test.** `SyncCommandTest.damagedRegisterChangesNothing`.
