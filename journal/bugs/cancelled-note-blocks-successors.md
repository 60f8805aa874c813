# A cancelled note held back its successors

**Found by.** A tester, and facility burn seeds 1655, 3300, 5455, 6444, 6968 and 7250.

**Symptom.** Note 1 expired, note 2 (7 days) was cancelled after the urgent note 3 was saved, and note 4 followed. The
destination held back 3 and 4 for seven days.

**Cause.** A header states suffix maxima of its predecessors' expiries, so note 2's expiry had replaced note 1's. The
sender restored its bounds only when the last note was cancelled, and the destination skipped a cancelled position only
at its cursor.

**Fix.** `ExpiryBounds.removeNote` replaces a cancelled note's step by the bounds in that note's own header. The sender
applies it at each cancellation, for later headers. The destination applies it to headers that were already sealed, from
the placeholder, and stores what it needs for that. A placeholder now states the cancelled note's lifetime. Without it,
as from 0.4.0, the gap is late by the time between the two notes. A sender also names its oldest pending note to any
destination that holds a note back.

**Cost.** About 5 bytes in each placeholder, and one row at the destination for each stream with a placeholder.

**Test.** `FinishedPredecessorTest`, `ExpiryBoundsTest`, and the six seeds in `BurnTest`.
