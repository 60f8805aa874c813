# An interrupted run kept the previous run's report

A tester interrupted a second run in one directory, and found the first run's report beside the second's
`run.json`.

**Cause.** `beginRun` deleted only `summary.json` and the history.

**Fix.** It deletes every result file, and a machine's reduction.

**Cost.** None.

**Test.** `SimulateCommandTest.newRunBeginsByDeletingEarlierResultsAndTheResumeMarker`.
