# An outdated directory replaced the version that a replacement handset published last

**Found by** a tester. Release 0.3.0 published version A and then B. The replacement handset published A before it had the catalog.
A directory with B then replaced A.

**Cause.** A version's position was always that of its entry of 0.3.0, because a later entry may only change labels.

**Fix.** A version is not the last if a higher incarnation has listed another live one.

**Cost.** Neither version is then the last, so a directory with either needs `--reinstate`, also if the later entry only changed labels.

**Test.** `Version1LogTest.versionOfRelease030IsNotLastIfALaterIncarnationListsAnother`.
