# The repeat mark moved to the only copy with the photo

- **Found:** by a tester, as a regression of [the fix for members' marks](members-disagree-on-repeat.md). Joy had a resend with its
  photo. The original came later without one, the resend became the repeat, and deleting it erased the photo.
- **Cause:** a late original gave `repeat_of` to an entry that a person had already seen as unmarked.
- **Fix:** an entry that arrives unmarked stays so. Only the late original has a mark, `repeated_as`.
  Undoing the earlier fix would again let two members delete both notes as repeats.
- **Cost:** one more row read for each such repeat. As in 0.4.0, a member who gets the original first sees the resend as a repeat,
  even if only the resend has the photo. [She cannot delete it](repeat-deletion-erases-only-photo.md) before the original.
- **Test:** `FacilityRepeatTest.membersAgreeOnTheOriginalOfAResend`.
