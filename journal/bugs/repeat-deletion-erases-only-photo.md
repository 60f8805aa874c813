# Deleting a repeat erased the facility's only photo

- **Found:** by a tester. A referral arrived without its photo, and its resend with it. A member deleted the note that was
  marked as a repeat, which erased the photo on every member.
- **Cause:** `repeat_of` compares requests, and not what has arrived of them. Deletion did not compare the two notes at all.
- **Fix:** `DeletionGuard` answers 409 `original_incomplete` while a repeat, marked or not, has or awaits an attachment that its
  original lacks on this device. The app says why it kept the note. The mark stays, since a records system would otherwise
  count the referral twice. The photo cannot move to the original, because its fragments are signed for the repeat's id,
  and no colleague would accept them.
- **Cost:** To erase both notes, the original goes first. A retracted repeat, and one whose original is damaged, are not checked:
  the app cannot delete a damaged entry. A member that runs 0.4.0 still [deletes such a repeat for all](old-member-deletes-repeat-with-photo.md).
- **Test:** `FacilityRepeatTest.deletionOfARepeatKeepsThePhotoThatItsOriginalLacks` and the four tests after it.
