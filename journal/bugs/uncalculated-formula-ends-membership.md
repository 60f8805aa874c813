# A formula with no stored result reads as a blank cell

**Found by.** A tester.

**Symptom.** `sync` removed a nurse from her facility.

**Cause.** The workbook library gives no value for it, as for a formula whose result is empty text.

**Fix.** A formula with neither a value nor the text type reads as `#UNCALCULATED!`, which is refused as a failed
formula.

**Cost.** One more pass over each sheet.

**Test.** `WorkbooksTest.formulaWithNoStoredResultIsAFailedFormula`.
