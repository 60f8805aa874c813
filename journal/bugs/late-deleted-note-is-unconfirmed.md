# A late note that two of three members deleted became `unconfirmed`

**Found by** a tester, as a regression of [the wait for a third member](hub-deletion-skips-third-member.md). A note with a lifetime
of 120 s reached two members behind a hub after 80 s. It was `unconfirmed` at 124 s, and `confirmed` at 148 s.

**Cause.** Deletion cleared the note's delay, so `InboxLog.estimateAgeMicros` omitted the time in transit.

**Fix.** A tombstone keeps the delay, in the field that it already had.

**Cost.** Usually one or two bytes for each tombstone. One that an earlier build stored still counts from its arrival.

**Test.** `FacilityUplinkTest.twoOfThreeMembersConfirmALateNoteThatBothDeleted`.
