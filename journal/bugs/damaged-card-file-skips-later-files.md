# A damaged card file kept later files from being imported

**Found by** a tester.

**Symptom.** `library --import damaged.titles intact.titles` imported nothing from the second file, and named neither.

**Cause.** The first refusal ended the command.

**Fix.** The command imports the remaining files, prints their result, names each refused file and exits with 2.

**Cost.** None.

**Test.** `LibraryCommandsTest.importContinuesAfterADamagedFileAndNamesIt`
