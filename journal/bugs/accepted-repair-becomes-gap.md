# A repaired note became a gap again when it was accepted

- **Found:** by a tester, from reading.
- **Cause:** a set-aside or quarantined note is repaired in place, but its row kept `listedAsDamaged`. With a successor,
  that flag means that a repair has replaced the entry.
- **Fix:** a repair in place clears the flag.
- **Cost:** none.
- **Test:** `DamagedNodeTest.noteRepairedWhileSetAsideStaysIntactAfterItsRetry`.
