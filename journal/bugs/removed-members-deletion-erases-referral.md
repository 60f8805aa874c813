# A former member's deletion erased unread referrals

**Found by.** A tester.

**Symptom.** A removed member deleted a facility's note from her phone. When she was added again, the members erased it
too.

**Cause.** Each deletion was recorded as shared, whether or not the device was a member.

**Fix.** A deletion by a device that knows of its removal is local. Its tombstone is never offered, since a member that
copied it would refuse the note.

**Cost.** If she is added again, she does not get that note back.

**Test.** `FormerMemberTest.deletionStaysLocalWhenSheIsAddedAgain`. The burn test no longer expects such a deletion on the other
members, and now fails if any of them has erased a note that no member deleted.
