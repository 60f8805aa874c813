# A store of 0.6.0-SNAPSHOT was opened without a conversion

- **Found:** a tester upgraded that build's directories, and a forwarder exited on its stored cursor. Comparing both builds' formats gave the rest.
- **Cause:** format 3 was changed in place after a build had shipped with it. The conversions were added to the step from format 2, which its stores had already passed.
  They kept search pages in another encoding, and revocations from another branch of the roster in rows that nothing read. The old build also took an upgraded store for its own.
- **Fix:** format 4, with `Format3Migration`. The change feed restarts a reader whose cursor has the five numbers of format 3.
  The layouts of a receipt's holder and of the invitations have entries of their own.
- **Cost:** the search index is built again, and each forwarder reads the inbox once more.
- **Test:** `Format3MigrationTest`, `ChangeFeedTest.cursorOfStoreFormat3RestartsTheReader`, and the captured directories in `EarlierReleaseTest`.
