# A truncated row removed memberships

A tester saw `sync` read the missing cells of a truncated row as blank, which removes a device's facilities and its
right to publish.

**Cause.** `CsvRow` did not tell an absent cell from a blank one.

**Fix.** `sync` refuses a row that ends before a cell whose blank would remove something. Other short rows are accepted,
because people omit trailing commas.

**Cost.** None.

**Test.** `SyncCommandTest.damagedRegisterChangesNothing` and `trailingBlankCellsMayBeOmitted`.
