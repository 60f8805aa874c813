# An outdated directory replaced a correction of 0.3.0

**Found by** a tester. Release 0.3.0 published a file and, on its own, a correction. After the upgrade, publishing the unedited
directory replaced the correction with the first version.

**Cause.** [The upload that ends superseded versions](directory-keeps-superseded-media.md) did not check which version was later.

**Fix.** A publisher orders its live versions of a name by incarnation and by their position in the log of 0.3.0. The file's
entry marks the last with `published_last`. A directory's file that is another of them fails without `--reinstate`.

**Cost.** One optional field in the API. Versions with no order, such as those of clones, all need `--reinstate`.

**Test.** `LibraryCommandsTest.directoryPublishReplacesThisDevicesOtherLiveVersion`.
