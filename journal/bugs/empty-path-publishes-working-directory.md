# An empty path published the working directory

A tester passed an unset shell variable to `publish`, and a list of patients became a title.

**Cause.** Java's empty path is the working directory.

**Fix.** Every command refuses an empty path.

**Cost.** None.

**Test.** `VikelaCommandTest.emptyPathIsAnError`
