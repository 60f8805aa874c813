# A reply to a damaged entry marked the referral read on every member

A tester found it, with an id from an earlier listing. Nobody had seen the text.

**Cause.** A reply set the shared marks without the check that [marking by hand](read-gap-marks-repaired-note-read.md) has.

**Fix.** A reply marks no note whose content is lost.

**Cost.** Such a note is unanswered after its repair, although its conversation has the reply.

**Test.** `DamagedEntryMarksTest.replyToAGapLeavesItsNoteUnread`.
