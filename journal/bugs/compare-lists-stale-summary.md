# `compare` listed an earlier run's figures

A tester repeated a comparison with a bad row in `contacts.csv`, and the failed run was in `comparison.csv`.

**Cause.** Any `summary.json` counted as a finished run.

**Fix.** Only a run that returned a verdict is listed.

**Cost.** None.

**Test.** `CompareCommandTest.tableOmitsTheEarlierSummaryOfARunThatFailed`.
