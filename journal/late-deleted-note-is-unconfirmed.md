# A late note that two of three members delete becomes `unconfirmed` (open)

**Found by** a tester, as a regression of [the wait for a third member](hub-deletion-skips-third-member.md). A note with a lifetime
of 120 s reached two members behind a hub after 80 s. It was `unconfirmed` at 124 s, and `confirmed` at 148 s.

**Cause.** A tombstone has no age, so `InboxLog.estimateAgeMicros` counts from its arrival and omits the time in transit.

**Fix.** None was attempted yet. It needs the delay of a deleted note in the stored format. Undoing the wait would lose the
third member's copy, which is worse than a false warning.

**Test.** `FacilityUplinkTest.twoOfThreeMembersConfirmALateNoteThatBothDeleted` is expected to fail.
