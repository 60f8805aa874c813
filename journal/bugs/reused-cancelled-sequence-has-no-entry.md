# A member had no entry for a note with a cancelled note's sequence

**Found by.** The burn test: facility seed 2242, with cancellations.

**Cause.** A member covers the epochs that a header omits with `elsewhere` entries, except their cancelled sequences.
She then took all sequences up to the last of those as covered. A sender that was restored with its counter reused a
cancelled one, and its next note was shown with nothing to say that one was missing.

**Fix.** In that span, a sequence that only another epoch has cancelled gets its entry.

**Cost.** None.

**Test.** `ReusedSequenceTest`, and the seed in `BurnTest`.
