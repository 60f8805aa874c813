# A flood of small notes kept a larger relayed one out of a contact

**Found by** a tester of [the order of a short contact](../scarce-contacts.md), on real nodes, before its release.

**How it showed.** Between two carriers, one sender's urgent notes of 1 kB took all of a contact of 20 s. Another sender's referral of 15 kB did not cross.

**Cause.** A relayed run starts later by its size over its gain, up to 128 times its size, while a flood was charged only its own bytes.

**Fix.** Beyond 32 KiB in a class, a sender is charged 32 times.

**Test.** `ScarceContactTest.floodOfSmallNotesLeavesRoomForALargeRelayedOne`.
