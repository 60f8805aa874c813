# A replay resumed into the history of `simulate`

A tester ran `simulate` in an interrupted replay's directory, repeated the replay, and got 133 false violations.

**Cause.** `simulate` replaced the history, but kept the resume marker and took no lock.

**Fix.** `beginRun` deletes the marker first, and `simulate` holds the directory's lock.

**Cost.** The output of `simulate` has an empty `lock` file.

**Test.** `SimulateCommandTest.newRunBeginsByDeletingEarlierResultsAndTheResumeMarker` and
`outputDirectoryOfARunningCommandIsRefused`.
