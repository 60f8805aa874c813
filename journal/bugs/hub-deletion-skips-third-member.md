# One member's deletion ended the wait for a third member behind a hub

**Found by** a tester, as a regression of [confirmation through a hub](hub-joined-members-never-confirm.md). One of three members deleted
a note, and a second got it. It was confirmed at once, the hub dropped it, and the third member never got it.

**Cause.** A tombstone has no age, and counted as past half its lifetime.

**Fix.** A tombstone's age is the date's advance since its arrival.

**Cost.** It omitted the time in transit, which was [fixed later](late-deleted-note-is-unconfirmed.md). A step of
a member's date shortens or lengthens her wait.

**Test.** `FacilityUplinkTest.absentThirdMemberStillGetsANoteThatAColleagueDeleted` and
`twoOfThreeMembersConfirmADeletedNoteAfterHalfItsLifetime`.
