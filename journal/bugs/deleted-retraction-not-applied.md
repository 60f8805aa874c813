# A deleted retraction did not reach other members

**Found by.** A tester.

**Symptom.** A member deleted the entry of a retraction. A colleague then copied the retracted referral, and showed it
as valid.

**Cause.** Only a retraction's content named the retracted note, and a tombstone has no content.

**Fix.** The tombstone keeps the retracted id, unless the retraction was still quarantined, and each member that is
offered it applies it. That covers retention too. A tombstone that 0.4.0 wrote or passed on has [no such id](old-member-deletes-retraction.md).

**Cost.** 10 bytes in the tombstone of a retraction. A tombstone is not signed, so a member could forge this mark, as
she can delete any note.

**Test.** `CopiedEntryTest.deletedRetractionAppliesOnEveryMember`.
