# A column headed `Facilities` was ignored

A tester saw `sync` ignore the column with no message.

**Cause.** The plural is three edits from `facility`, one more than a misspelling of that name may be.

**Fix.** `CsvHeader` compares the singular, so the file is refused as for any misspelt column.

**Cost.** None.

**Test.** `SyncCommandTest.damagedRegisterChangesNothing`.
