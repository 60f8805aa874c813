# A wrong recipient got the next correction after a retraction

**Found by** a tester, on separate processes. The nurse had retracted only the current version.

**Cause.** Each version's onward note had its own pass, and the first was still live.

**Fix.** A recall ends the whole series of notes to that destination, unless another request stands.

**Test.** `OnwardModelTest`.
