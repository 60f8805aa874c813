# The facility checker excused too many second entries

**Found by** a review. The exception for [a restored note's release](restored-note-ignores-colleagues-copy.md) had no negative test.

**Cause.** It applied to any expired note that any fenced member had ever listed as quarantined, for whatever reason, and then on every
member and disk. It also skipped the check for missing predecessors.

**Fix.** `RestoredNoteChecker` requires, on that member's present disk, a fence that found the note held back, and a later append
after its expiry that is no colleague's copy. Another member must have had the note. Only the checks for a repeat and for the late
mark are waived.

**Cost.** None.

**Test.** `FacilityCheckerTest.fenceExplainsNoSecondEntryOfANoteThatWasNotHeldBack`, `restoredNoteExplainsNoSecondEntryOnAColleague`
and `restoredNoteExplainsNoThirdEntry`.
