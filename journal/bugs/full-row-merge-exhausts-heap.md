# A title merged over a whole row exhausted the heap

A tester's register of 3,000 rows did not fit in 256 MB.

**Cause.** Every row was padded to the widest merged range.

**Fix.** Rows are padded to the last column that has a value.

**Cost.** None.

**Test.** `WorkbooksTest.mergeAddsNoColumnWithoutAHeading`.
