# A peer as old as the backup confirms a restored catalog

**Found by** a review. A restored phone listed a form whose withdrawal it had known.

**Cause.** The store cannot show what came after it, so an equally old peer looked current.

**Fix.** The commit counter, which no restore touches, counts retractions in 64 buckets of titles. While the catalog
has fewer in any bucket, a peer counts as lagging. The timeout of a day stays: a withdrawal may have been lost with
the disk, and the phone would then never list a form again.

**Cost.** A write of the counter after each commit that brings a retraction. Such a phone has no form list for up to
a day. Another title's retraction in the same bucket can pass for the forgotten one.

**Test.** `ConfirmationTest.peerAsOldAsTheBackupDoesNotConfirmWhileAWithdrawalIsForgotten`
