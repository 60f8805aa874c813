# A stream that a colleague had claimed waited behind delivered notes

**Found by** a tester of [the order of a short contact](../scarce-contacts.md), on real nodes, before its release.

**How it showed.** One member was paused with her session open. A new urgent note then reached her colleague after 28 s and 100 delivered notes, in place of 0.6 s.
If the first member left instead, her colleague got the stream out of order, and showed 8 of 132 notes.

**Cause.** A copy whose stream another session had claimed was moved, one at a time, to the end of the replicas' class.

**Fix.** The whole flow keeps its class and order, and only its cost rises 128 times.

**Test.** `ScarceContactTest.stalledMemberDoesNotPutANewNoteBehindHerDeliveredOnes`.
