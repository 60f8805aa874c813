# A deleted genuine retraction did not reach a third member

**Found** by a tester, as a regression of [another fix](deleted-retraction-skips-quarantine.md). A member copied a genuine
retraction after its sender's revocation, and deleted it. A third member who met only her showed the referral as valid.

**Cause.** Only the sharing member's own arrival date was compared with the cutoff. Deletion also cleared the flag that a
colleague had the entry before the revocation.

**Fix.** The tombstone of a retraction keeps that flag. No member can set it before she knows of the revocation, so copies
and summaries of a retraction also state the time since it first reached any member (`RetractionAges`). The longest time
wins, and the sharing member subtracts it from her arrival date. It is a duration, so members' dates need not agree.

**Cost.** Optional tag 21 of an entry, about 5 bytes for each retraction, and one more read of a copied note's content.
Release 0.4.0 drops the tag. A forward step of the date of a member who has deleted a retraction makes it look older.

**Test.** `CopiedEntryTest.deletedRetractionThatIsCopiedAfterTheSigningAppliesOnAThirdMember` and
`retractionThatASecondMemberDeletedAppliesOnlyIfItReachedTheFirstBeforeTheSigning`.
