# An `elsewhere` entry hid a lost note with the same sequence

**Found by.** A review of the documented limits.

**Symptom.** A sender was restored with its counter. A note of the erased epoch had expired, and no member ever had a
gap for it.

**Cause.** Gaps were left out up to the last sequence that was skipped with no known epoch, whichever epoch they were
in.

**Fix.** A gap is always appended, [once](facility-gap-never-posted.md), unless a proof for its own epoch says that a
colleague has passed it.

**Cost.** A late copy with no such proof can give a gap for an expired note that a colleague has, as on any other
member. The note then replaces it.

**Test.** `SkippedNoteEntryTest.elsewhereEntryOfAnotherBranchDoesNotHideALostNote`.
