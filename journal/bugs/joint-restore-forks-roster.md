# A fork after restoring programme and node named no usable remedy

**Found by** a tester, who restored both from one backup. The next `push` asked for a `roster.bin` that no longer existed.

**Cause.** `counter.roster` gives the node its later entries back. The refusal is right: the node cannot know that no
other device has them, and one may be a revocation.

**Fix.** A `push` of the restored programme [gets the node's later entries](restore-on-another-machine-reuses-index.md),
and the error says so. A tester found that a later check refused that `push`, because the node was restored. The check
now exempts a node that is ahead of a roster which the copy continues.

**Test.** `RosterCopyTest.pushAfterARefusedForkTakesTheDevicesBranch` and `restoredDeviceResolvesAForkThatItRefused`.
