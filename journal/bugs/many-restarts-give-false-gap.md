# A full header gave a gap to a confirmed note

**Found by.** A tester.

**Symptom.** After 256 starts of a sender with no receipt, a member who was behind got a gap for a live note that two
colleagues had.

**Cause.** Every sequence before a full header's epochs got a gap, whatever receipt the header named.

**Fix.** Those up to the receipt get `elsewhere`. A wiped member, who got no entry at all for the others, now gets their
gap.

**Cost.** Nothing.

**Test.** `SkippedNoteEntryTest.fullHeaderGivesNoGapToAConfirmedNote`.
