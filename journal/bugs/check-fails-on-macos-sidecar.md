# `check` failed on results that were copied with a Mac

A tester found it. macOS writes a binary `._NAME` file beside each file on a FAT stick or in a tar file. With one beside
`host.disks`, `check` printed `Input length = 1` and exited with 1. 0.4.0 did not read that file.

**Cause.** Files were chosen by their suffix alone. A test showed that a sidecar of a history part failed the check too.

**Fix.** `HistoryFormat.listFiles` lists both kinds, and omits names that start with `._`. It costs nothing.

**Test.** `MissingHistoryTest.ignoresMacOsSidecarFiles`.
