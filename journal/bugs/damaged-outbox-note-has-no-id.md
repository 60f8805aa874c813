# A note whose outbox row was lost was reported with an empty id

A tester flipped a bit in both copies of a note's outbox row. The report did not name the note.

**Cause.** `OutboxRepair` did not consult the index from ids to rows.

**Fix.** It names the note from that index. The entry is not recoverable, because the note's outcome is lost even if its
copy still arrives. A note that was sealed again is listed under each of its ids, and a deleted one may have none.

**Cost.** None.

**Test.** `NoteDamageTest.lostOutboxRowIsReportedWithItsMessageId`.
