# A merged heading was a duplicate column

A tester merged the heading `name` over two columns, and the workbook was refused.

**Cause.** [Merged values](sync-misreads-merged-cell.md) were copied into every covered column.

**Fix.** Only a column with a heading above it gets the value.

**Cost.** None.

**Test.** `WorkbooksTest.mergeAddsNoColumnWithoutAHeading`.
