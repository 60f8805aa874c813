# A member on 0.4.0 can delete the repeat that has the only photo (open)

**Found** by a review of [the deletion guard](repeat-deletion-erases-only-photo.md), and then shown by a test.

**Cause.** Release 0.4.0 has no guard, and every member applies a shared deletion.

**Attempt, reverted.** A member ignored a tombstone whose deletion her own guard would reject. She kept the photo, but also a
note that a colleague had been told was deleted for all, and nothing offers that tombstone again.

**Why it stays open.** The tombstone is the same whether the colleague overlooked the photo or meant to erase it.
Only her own device can ask her, so she must upgrade.

**Test.** In `FacilityRepeatTest`, `uncheckedDeletionOfARepeatKeepsTheColleaguesPhoto` is expected to fail.
`uncheckedDeletionOfARepeatErasesItOnEveryMember` has the same history, and failed with the attempt. Both disable the guard
instead of running 0.4.0.
