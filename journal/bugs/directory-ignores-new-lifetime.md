# Publishing a directory again ignores its lifetime

**Found by** a tester. With a longer `--ttl` the command reported "unchanged", and the titles expired at the old
time.

**Cause.** Files that were already published got only a change of labels.

**Fix.** With `--ttl` each file is published again, which extends its lifetime.

**Cost.** Such a run uploads every file to the local device, and adds a catalog entry for each.

**Test.** `LibraryCommandsTest.directoryPublishWithALifetimePublishesUnchangedFilesAgain`
