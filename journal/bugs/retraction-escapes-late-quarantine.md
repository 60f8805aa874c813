# A thief's retraction escaped the quarantine

**Found by** a tester. A retraction that arrived between a revocation's date and its `push` kept a genuine form from
the records system.

**Cause.** The late quarantine skipped retractions on purpose, so that a wrong note would not look valid again.

**Fix.** Such a retraction is quarantined and ceases to apply, as if it had arrived after the revocation.

**Cost.** A genuine one, if it is unread and not forwarded, needs acceptance too.
[The date alone does not count](early-laptop-date-undoes-retraction.md).

**Test.** `RevocationTest.retractionBetweenARevocationsDateAndItsArrivalNeedsAcceptance`
