# Refilling a full disk between deletions used up the repair reserve

- **Found:** by a tester. After about six rounds of filling the disk and deleting 20 notes, no deletion freed anything.
- **Cause:** an erasure released the reserve to move the log's values into the database. New notes then took the empty log, and the 4 MiB that the reserve leaves usable.
- **Fix:** an erasure that has released the reserve shortens the log by what that held, and restores the reserve first, as `reclaimSpace` does. Later calls restore what did not fit.
- **Wrong guess:** that a log of 512 KiB and one block of usable space could stay. With one deletion a round they drained the reserve in 29 rounds.
- **Cost:** no format changed. A kill between the release and the restoration still leaves the reserve up to 4 MiB shorter, and a store that has lost it needs space from outside.
- **Test:** `SpaceReclamationTest.refillsBetweenErasuresLeaveTheSpaceThatDeletionsNeed`.
