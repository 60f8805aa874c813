# A restore with the counter left a forged note out of quarantine

**Found by** a tester, who restored a store and its counter file, and left the later `counter.roster`.

**Cause.** Every load restored the revocation, but only a fenced one repeated its quarantines.

**Fix.** Every load that restores a revocation repeats them. Other loads do no more work.

**Test.** `RevocationTest.restoreOfStoreAndCommitNumberRepeatsTheQuarantine`.
