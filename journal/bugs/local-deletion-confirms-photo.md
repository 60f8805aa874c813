# A photo on one disk was `confirmed`

**Found** by a tester. A member deleted a note while she was no member, was added again, and signed for its photo.
A test showed the same after the deletion of a damaged entry.

**Cause.** Any erased attachment set counted as a tombstone, although [a local deletion is none](deleted-damaged-copy-confirms-replication.md).
A member who had had the whole photo also told her colleagues that she still counted for it.

**Fix.** After a local deletion, a member neither signs for an attachment nor reports it as whole to a colleague.

**Cost.** With two members, such a note ends `unconfirmed`, even if a colleague later deletes it for all.
A member that runs 0.4.0 still signs.

**Test.** `LostCopyReceiptTest.localDeletionIsNoSecondCopyOfAPhoto`.
