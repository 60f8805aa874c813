# Adding a second member raised a false warning of a loss

- **Found:** by a tester. The only member deleted a referral with a photo, and got a colleague a week later. The note
  changed from `single_member` to `unconfirmed` and `loss_suspected`.
- **Cause:** The tombstone got a second receipt, and the old photo none. The text's receipt replaced `single_member`,
  although the sender had no copy left with which to ask for the photo's. A lost rumor would have had the same effect.
- **Fix:** The sender records the text's second receipt, and applies it once the attachments have theirs.
- **Cost:** Tag 13 of an attachment set.
- **Test:** `SoleMemberTest.secondMemberRaisesNoWarningForAnOldDeletedNote` and `secondMemberConfirmsANoteOnlyWithItsPhoto`.
