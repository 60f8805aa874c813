# A deleted genuine retraction does not reach a third member (open)

**Found** by a tester, as a regression of [another fix](deleted-retraction-skips-quarantine.md). A member copied a genuine
retraction after its sender's revocation, and deleted it. A third member who met only her showed the referral as valid.

**Cause.** Only the sharing member's own arrival time is compared with the cutoff. The tombstone of a retraction keeps the flag
that a colleague had the entry before the revocation, but no member can set it before she knows of the revocation.

**Fix.** One was undone. Members stated the time since a retraction first reached any of them, and the longest time won. A
tester then made a thief's retraction hide a valid referral, with a forward step of a stolen member's date, and with a
colleague's temporary date error. A tombstone had no age stamp, so that time came from the date. A safe version needs a lower
bound from the age clock that the retraction's sender never states; it has not been written.

**Cost.** The retraction is missing until the third member meets the first. A hidden referral is worse.

**Test.** In `CopiedEntryTest`, `deletedRetractionThatIsCopiedAfterTheSigningAppliesOnAThirdMember` and both
`genuineRetractionThatASecondMember*AndDeletedApplies` are expected to fail.
