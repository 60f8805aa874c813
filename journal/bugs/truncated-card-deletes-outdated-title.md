# A damaged card left a full phone with neither version of a title

A tester imported a truncated file of a 10 MB title into a cache of 15 MB that held its previous version.

**Cause.** [An earlier fix](card-cannot-replace-outdated-title.md) let an import evict the replaced version before the
rest of the file was verified. With an open request for the successor, the import had always done so.

**Fix.** An import never evicts the version that its title replaces. Verifying first was not built: the device reads the
file once, from a request's body, and has no space to buffer it, so every client would have to send it twice.

**Cost.** If both versions do not fit, the outcome is `no_space` until the user removes a title, even with an open request.

**Test.** `LibraryApiTest.damagedFileLeavesTheOutdatedVersion`.
