# Remove deletes the last copy

**Found by** a review. A worker removed a title within an hour of its publisher's wipe or revocation.

**Cause.** Remove relied on stored evidence of one custodian, and evidence ignored the roster.

**Fix.** The copy is deleted only when a peer's summary states that peer's own custody. A custodian relies only on
an earlier one, so crossed removals leave a copy. Requiring two stored custodians was rejected: one may have removed
its copy too, and beside the publisher Remove would never finish. Evidence of a revoked or replaced handset is
deleted.

**Cost.** The removal of a whole, live title is pending until the next such contact.

**Test.** `RemovalTest.lastCopyReturnsToItsWipedPublisherBeforeItIsRemoved`,
`CustodyTest.evidenceOfARevokedCustodianPermitsNoEviction`
