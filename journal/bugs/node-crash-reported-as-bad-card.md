# An import blamed the file for the node's crash

A tester killed a node during `library --import`. The command exited with 2, as for bad input.

**Cause.** A failed read of the file and a failed write to the node were both a plain `IOException`.

**Fix.** `DeviceClient.uploadFile` reports a failed read as a `FileSystemException`. The import blames the file only for
that or for the device's refusal.

**Cost.** None.

**Test.** `LibraryCommandsTest.importDoesNotBlameTheFileForALostConnection`
