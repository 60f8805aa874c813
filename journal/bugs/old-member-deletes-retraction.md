# A retraction that a member on 0.4.0 deletes does not reach her colleagues (open)

**Found** by a review of [an earlier fix](deleted-retraction-not-applied.md), and shown on real processes with release 0.4.0.
A colleague who copied only the tombstone showed the referral as valid, even after she met the sender.

**Cause.** A tombstone of 0.4.0 has no retracted id, and neither has one that passes through that release.

**Why no member can fix it.** The deletion erased the only plaintext, and the tombstone is that of any other note. It counts as
the second copy, so the note is confirmed and its sealed copies are deleted. Refusing to count it would leave every note that
0.4.0 deletes unconfirmed, and a member who has a tombstone would still have to open the deleted note again. No code was tried.

**Test.** `CopiedEntryTest.retractionThatRelease040DeletedAppliesOnAColleague` is expected to fail. It removes the id from the
stored tombstone instead of running 0.4.0.
