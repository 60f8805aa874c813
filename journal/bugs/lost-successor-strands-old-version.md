# A new worker gets neither version

**Found by** a review. The new version's only copy was wiped, and the outdated one was sent to nobody.

**Cause.** Replaced titles never moved between devices.

**Fix.** A device that waits for the latest version, and has no version, fetches an outdated one from a peer that
serves it. It is `outdated` there too, until the successor is whole. No device can tell a lost successor from a slow
one, so this applies to both.

**Cost.** A second download in that case. It evicts nothing, and has the energy class of custody.

**Test.** `AssignmentTest.phoneWithNoVersionGetsTheOutdatedOneUntilTheLatestArrives`
