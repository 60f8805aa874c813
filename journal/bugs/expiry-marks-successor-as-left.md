# An expiry made the next note uncancellable

- **Found:** by a tester. The note had never left, but cancelling it got 409.
- **Cause:** `ExpiryNotices` read its header with `CopyBuffer.readNote`, which records that a copy may have left.
- **Fix:** `CopyBuffer.readHeader` has no side effect. `FacilityOutbox` uses it too.
- **Cost:** None.
- **Test:** `FinishedPredecessorTest.expiryLeavesTheSuccessorCancellable`.
