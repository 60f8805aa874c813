# A wrong date decided whether a deleted retraction is shared

**Found** by a tester, in two forms. A member's date was two hours behind when a thief's retraction arrived, and she deleted it.
It then hid a valid referral on a colleague who already had the revocation. With her date ahead, a genuine deleted retraction was withheld.

**Cause.** `InboxRow.encode` dropped the age stamp of a tombstone, so only its arrival date was compared with the cutoff.

**Fix.** A retraction's tombstone keeps the member's own stamp, and `isTombstoneAfterRevocation` applies the two age tests of a
live row. Members exchange no age, as [that was undone](deletion-drops-genuine-retraction.md).

**Cost.** One varint per deleted retraction, and a new open case. If a member's virtual machine is paused with its monotonic clock
stopped between a genuine retraction and the revocation's arrival, she may withhold the deleted retraction. Her readings equal
those of the thief's case, so no local test separates the two, and a hidden referral is worse.

**Test.** In `CorrectedDateTest`, `forwardCorrectionExemptsNoLaterDeletedRetraction`, `backwardCorrectionWithholdsNoEarlierDeletedRetraction`
and `outageWithholdsNoEarlierDeletedRetraction`. `pauseWithholdsNoEarlierDeletedRetraction` passed before the fix, and is expected to fail.
