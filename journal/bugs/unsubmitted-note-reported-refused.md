# A row that was never submitted was not listed

A tester kept a sender down until the end. Its note was `refused`, but not in `refused_rows.csv`; a merged report
omitted it.

**Cause.** Only rows with a submission in the history were listed, and `report` has no scenario.

**Fix.** The others are listed with a reason. One machine of several adds them to its history as `RowUnsubmitted`,
and `report` writes `refused_rows.csv`.

**Cost.** One new history record.

**Test.** `RunAnalysisTest.listsRowsThatWereNeverSubmitted`.
