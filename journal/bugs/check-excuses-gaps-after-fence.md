# `check` excused any gap of a fenced member

**Found by** a review, with two synthetic histories of a wiped member that 0.4.0 failed: gap 1 and then note 3, and
note 2 and then gap 1.

**Cause.** To let a gap follow an `elsewhere` entry, `StreamCheck` accepted every facility gap while the cursor was
unknown, or for a note with no entry since the fence. It never looked for the `elsewhere` entry.

**Fix.** `InboxTracker` classifies a gap as late only if `elsewhere` entries that no disk fault has erased cover its
range, and no other entry overlaps it. Every other gap is checked as in 0.4.0. After a rollback and a late gap, the
next note may pass only sequences that the member had reached before the fence.

**Cost.** One more entry kind in a reduction, and a pass over a stream's entries for each facility gap.

**Test.** `FacilityCheckTest`: `detectsANoteOmittedAfterTheFirstGapOfAWipedMember` and the three tests after it.
