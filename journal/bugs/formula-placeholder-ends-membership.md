# A formula's placeholder result removes a member

A tester wrote a facility as a formula with a library that stores 0, or no value, as its result. `sync` previewed her
removal.

**Cause.** The reader trusted a stored 0, and took the text type as proof of a result.

**Fix.** A formula with no value is uncalculated, whatever its type. So is one with 0 in a workbook that asks for a
calculation on loading (`fullCalcOnLoad`), as such libraries' workbooks do. Planning tables share the reader.

**Cost.** A script that stores a true result of 0 must leave that flag out.

**Test.** `SyncCommandTest.textFormulaWithNoValueIsAnError`, `WorkbooksTest.formulaWithNoStoredResultIsAFailedFormula`.
