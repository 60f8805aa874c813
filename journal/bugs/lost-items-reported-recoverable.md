# A lost draft and a file's only copy were reported as recoverable

A tester flipped a bit in a draft and in a new publication. Both were gone, and `lost_item_count` was 0.

**Cause.** `Drafts` reported nothing, which counts as a repaired store. `CopyRecovery` assumed that a peer has every
file.

**Fix.** A lost draft is an item of the new kind `draft`. A publisher's copy gets the stored flag `REPLICATED` when
another custodian is first known, and its damage is recoverable only with that flag. The custody evidence could not
serve, because a load forgets it.

**Cost.** The flag causes no commit. After a crash or an upgrade, a title counts as unreplicated until the next news of
a custodian.

**Test.** `DraftsTest.draftWithLostContentIsReportedByItsKey`,
`FlashDamageTest.damagedPublicationIsRecoverableOnlyIfAPeerHadIt`.
