# A note stalled behind its facility key

A tester's member declined a note whose rotated key was still in the roster backlog, and got it ten minutes later.

**Cause.** That of [the unknown sender](roster-backlog-refuses-new-sender.md).

**Fix.** The same.

**Cost.** None.

**Test.** `RosterBacklogTest.noteUnderAFacilityKeyAtTheEndOfTheBacklogArrives`.
