# A restored device did not start on a full disk

**Found by.** A review of the burn test, whose monitors skipped such a device. A real node then showed it: with a full
disk and a lost counter it exited at each start, so nobody could read its inbox or delete anything.

**Cause.** A start commits its fence, or its report of damage, before it answers. The store refused that commit like any
other, although it held space in reserve.

**Fix.** If a load's commit does not fit even without evictions, its last attempt may use the log's reserve of 128 KiB,
and then the repair reserve. So may the store's own record of a damaged row. A read-only start was rejected: it would
have answered from a store that still lacked the cancellations in its counter.

**Cost.** `WriteBatch` has a further component, which a host's store may ignore. A start still fails, and changes
nothing, if a new counter or store must be created on a disk with no space, or if both reserves are too small.

**Test.** `FullDiskStartTest`.
