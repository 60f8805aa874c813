# `plan` ignored a merged `hospital` cell

A tester merged the cell over four villages. Three got no hospital, and their shares of referrals in time were too high.

**Cause.** That of [the register's merged cell](sync-misreads-merged-cell.md); both commands use `Workbooks`.

**Fix.** The same.

**Cost.** None.

**Test.** `WorkbooksTest.mergedCellAppliesToEachRowAndColumnThatItCovers`.
