# Each step of a retention sweep with attachments required an erasure

A tester found this regression of [the fix for orphaned fragments](tombstone-leaves-fragment-unerased.md). An erasure reads the whole store.

**Cause.** Deleting stored fragments required an erasure for every caller, [retention](../retention.md) included.

**Fix.** A sweep ignores the requests of its deletions. Its own row already guarantees an erasure at its end, also after a crash.

**Cost.** None. As before, the outbox's sweep shares that row, and adds one erasure if it ends during the inbox's.

**Test.** `RetentionTest.stepsOfASweepWithAttachmentsRequireNoErasure`; `OrphanErasureTest` is unchanged.
