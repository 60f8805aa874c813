# A deleted genuine retraction does not reach a third member (open)

A tester found it, as a regression of [another fix](deleted-retraction-skips-quarantine.md). A member copied a genuine
retraction after its sender's revocation, and deleted it. A third member who met only her showed the referral as valid.

**Cause.** From reading: `InboxReplica.toTombstone` clears the flag that a colleague had the entry before the revocation,
and `mergeEntry` never takes it from a later summary. Only the member's own arrival date is then tested.

**Fix.** None was attempted yet. It needs the flag kept on deletion and merged. The other fix stays, since without it a
thief's retraction hides a valid referral on every member.

**Test.** `CopiedEntryTest.deletedRetractionThatIsCopiedAfterTheSigningAppliesOnAThirdMember` is expected to fail.
