# A resealed note was readdressed and shown twice

**Found** by a tester. A note was shown, its sender resealed it after a bit flip, and its destination was wiped and showed it again.

**Cause.** The new sealed form counted as unread. Only the epoch of the reload excluded it, until
[earlier epochs became readdressable](full-disk-ends-cancellation.md). A resealed fragment likewise left its note cancellable.

**Fix.** A form that replaces a damaged one counts as read, as does the note of a resealed fragment.

**Cost.** Such a note cannot be cancelled, and ends `undeliverable` after a later reset of its destination, even if it never left.

**Test.** `FailedCommitTest.shownNoteIsNotReaddressedAfterItsResealing` and `noteWithAResealedFragmentIsUncancellable`.
