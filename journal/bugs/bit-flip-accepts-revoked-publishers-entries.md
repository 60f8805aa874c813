# A damaged row validates a revoked publisher's later entries

**Found by** a tester. After one bad bit in `catalog_release_time`, a relay delivered a stolen handset's withdrawal.

**Cause.** A page whose release times were lost passed as one that 0.4.0 had stored.

**Fix.** The page is dropped with that row, and fetched again like a damaged page. A handset's own pages stay.

**Cost.** The catalog is unconfirmed until the next contact.

**Test.** `RevokedPublisherTest.lostReleaseTimesValidateNoLaterEntry`
