# `check` excused more than a declared fault explains

A review found that any pending note could vanish at a rollback, and that a last copy could be evicted after two
custodian losses of any age if one was recent.

**Cause.** The checker ignored the snapshot's time, and applied the 7 days of custody evidence to only one loss.

**Fix.** A live note, publication or last copy from before the snapshot must survive, and both losses must be
within 7 days. A last copy that is given up during an injected full disk stays excused, since its holder has no
free space.

**Cost.** None. 120 random scenarios, six of `tiny` with 300 MB caches and up to 432 faults, and four replays with
killed processes had no violation.

**Test.** `DurabilityCheckTest.detectsALostNoteFromBeforeTheSnapshot` and
`detectsALostPublicationFromBeforeTheSnapshot`;
`FileCheckTest.detectsAnEvictionOfTheLastCopyLongAfterOneCustodianWasWiped`.
