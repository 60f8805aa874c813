# A later urgent note suspended the rerouting of a facility note

- **Found:** by a tester. A referral reached one member, whose phone died. At half of its lifetime the sender saved an
  urgent note, and only that one followed a live path to the second member.
- **Cause:** `TokenPolicy.isSecondReceiptOverdue` measured the third of the lifetime from the copy's priority start,
  which each later urgent note or repair request moves.
- **Fix:** It measures from the note's creation.
- **Cost:** Such notes are routed again earlier.
- **Test:** `OverdueSecondReceiptTest.laterUrgentNoteDoesNotSuspendRerouting`.
