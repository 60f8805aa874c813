# A short cut let a hub evict a last copy

- **Found:** by a tester. A hub had relayed a title without taking custody. After a short cut it evicted the title for another.
- **Cause:** a suspended copy without the custody flag counted as spare, although one of the custodians that its holder had counted was the revoked publisher.
- **Fix:** every whole suspended copy is protected. Partial, expired and discarded ones are spare, and expired ones are deleted when a session closes.
  Reviewing custody at the revocation was the alternative. It protects nearly the same copies, since evidence names the publisher first, and needs a commit before the reload.
- **Cost:** a thief's files keep their space on every holder until `--discard` or expiry. `spareCopyOfASuspendedTitleMakesRoom` asserted the eviction, and now asserts the opposite.
- **Test:** `LastCopyModelTest`, `RevokedPublisherTest.suspendedCopyWithoutCustodyMakesRoomOnlyAfterAFinalCut` and `expiredSuspendedCopyMakesRoom`.
