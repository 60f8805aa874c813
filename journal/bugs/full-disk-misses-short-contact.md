# A full disk missed a short contact

In a tester's contact of 20 s, a video was evicted and the urgent note still did not arrive.

**Cause.** One poll evicted after 10 s, and only the next, 10 s later, asked for a session.

**Fix.** The poll after an eviction follows in a second.

**Cost.** None.

**Test.** `FlashDamageTest.refusedIncomingNoteEvictsACopyInCustody`, which allows 15 s.
