# A restored device refused an alert from before a revocation

**Found by** the burn test, seed 6221 with cancellations. After all pairs had met, one device lacked an alert.

**Cause.** The only device that had the publisher's revocation lost its store. Its counter named the handset, but had neither
the entry nor its time. The device therefore refused all of that publisher's pages until the entry returned, and no peer had it.

**Fix.** The counter's backup of the roster, which was added for other bugs, restores the entry with its time.

**Cost.** None beyond that backup's.

**Test.** `RestoredRevocationTest`, which fails at 925d6340 on the same condition as the seed.
