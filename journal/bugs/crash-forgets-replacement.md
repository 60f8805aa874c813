# A crash makes an outdated title current again

**Found by** a tester. The API had reported `outdated`; after a kill it reported `complete`.

**Cause.** A received catalog page waited for the next commit, and nothing caused one for an unpinned copy.

**Fix.** Each received page is committed in its step, if 1 MiB is free. Committing only pages that end a title was
tried first; `CatalogConvergenceTest` then showed a forgotten assignment.

**Cost.** One commit for each step that brings catalog entries. On a fuller disk the page still waits, and
[the commit counter](stale-peer-confirms-restored-catalog.md) makes the files `unconfirmed` if a crash loses it.

**Test.** `VersionChainTest.replacementOfAnUnpinnedCopySurvivesACrash`
