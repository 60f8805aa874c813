# An ended title was reported as unknown

A tester withdrew an expired title by name. The command said that the catalog had no such file.

**Cause.** Ended versions were filtered out before the message was chosen.

**Fix.** The error lists them, with their states and SHA-256s.

**Cost.** None.

**Test.** `LibraryCommandsTest.nameOfAnEndedTitleIsNotReportedAsUnknown`
