# A shown note's lifetime delayed later gaps

**Found by.** A review of the documented limits.

**Symptom.** A note with a lifetime of an hour was shown. Eight notes with decreasing lifetimes of under 30 s expired,
and their successor waited for the hour.

**Cause.** A header has at most eight expiry steps, and merged the two oldest, however far apart they were.

**Fix.** The two closest steps are merged. If a merged note then expires before its bound, the sender seals an [expiry
notice](urgent-note-waits-for-proved-expiry.md). More steps were rejected, as earlier releases refuse such a header.

**Cost.** Nothing besides those notices.

**Test.** `ExpiryBoundsTest.closestExpiriesShareAStep` and
`FinishedPredecessorTest.shownNoteDoesNotDelayTheGapsOfManyLifetimes`.
