# A cut undid a genuine publisher's withdrawal, replacement or assignment

- **Found:** by a tester. After a thief's cut, a withdrawn chart and alert came back, a replaced version was current again, and an assignment was gone.
- **Cause:** a publisher signed nothing if any handset's equal statement was in force, and ended only live listings.
- **Fix:** a withdrawal is skipped only if this handset has signed it, and a stated assignment is always signed. A replacement also ends each earlier version that only other handsets have ended.
  That statement has the other handset's counts and a revision one lower, so it shows only after a cut. An ordinary retraction would have overridden a colleague's concurrent rollback.
- **Cost:** one entry for each such request or version, once for each handset. No format changes.
- **Test:** `LibraryCutModelTest`, which failed most of its 40 seeds before.
