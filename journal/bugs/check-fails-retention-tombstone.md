# `check` failed a second receipt that stood for a tombstone

A tester simulated a facility with a retention period of one day and no fault. The second member copied only a note's tombstone,
and the verdict was "got a second receipt before two members had shown it".

**Cause.** The devices were right: [a second receipt](../../docs/facilities.md#two-receipts) says that two members have the note or its
tombstone. `check` counted only showings.

**Fix.** Another member's earlier tombstone counts. A tombstone still needs a member who has handled its note.

**Cost.** None.

**Test.** `FacilityCheckTest.secondReceiptMayStandForAnotherMembersEarlierTombstone`.
