# A replacement by release 0.4.0 is ignored after a rollback

**Found by** a tester. With equal logs, one publisher showed a version as replaced while the other served it.

**Cause.** Listings are ordered by their retraction count first, and 0.4.0 states none.

**Fix.** A retraction without a count takes the highest count among the earlier retractions of its listing, in any order
of arrival. Deriving counts from revisions was rejected, as it would change stored catalogs.

**Cost.** None. A publisher on 0.4.0 still cannot undo a later release's replacement.

**Test.** `PublisherLogsTest.replacementWithoutARetractionCountEndsARollback`
