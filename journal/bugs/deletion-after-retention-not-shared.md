# A deletion stopped at a member whose retention had erased the note

**Found by.** A tester.

**Symptom.** A third member kept a deleted note, as her only path led through a member who had already erased it.

**Cause.** An erased entry ignored all marks.

**Fix.** A tombstone takes the deletion mark, and is offered again with it.

**Cost.** Nothing.

**Test.** `FacilityRetentionTest.deletionPassesThroughAMemberWhoseRetentionErasedTheNote`. The tester's steps
kept the note on two members by registering forwarders there. That now [spares it on every member](retention-erases-unforwarded-note.md),
so the test keeps it unread instead.
