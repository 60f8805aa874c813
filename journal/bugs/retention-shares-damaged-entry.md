# Retention of a damaged entry made colleagues refuse the note

A tester found it. Retention erased the only member's damaged copy. Her colleague copied the tombstone and refused the
sender's intact note, which was then `confirmed` and on no member. A related lead showed that the tombstone of a damaged
retraction lacked `retracts`, so a third member kept its referral as valid.

**Cause.** Only a person's deletion of a damaged entry was local. The retracted id was read from the lost content.

**Fix.** Retention's erasure of a damaged entry is local too. The index of retractions supplies the id of a damaged one.

**Cost.** A scan of that index for each damaged entry that is erased.

**Test.** `DamagedEntryMarksTest.retentionOfAGapLeavesTheNoteToAColleague` and `tombstoneOfADamagedRetractionAppliesOnAThirdMember`.
