# An empty placeholder result removed a member

A tester wrote an uncalculated workbook by hand, with empty text or `0.0` as the result of a formula.

**Cause.** [Only `0`](formula-placeholder-ends-membership.md) counted as a placeholder.

**Fix.** Both do too.

**Cost.** A script that stores a true empty result must leave `fullCalcOnLoad` out.

**Test.** `WorkbooksTest.formulaWithNoStoredResultIsAFailedFormula`
