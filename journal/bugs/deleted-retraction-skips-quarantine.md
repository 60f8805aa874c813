# A thief's retraction applied because a colleague had deleted it

**Found** by a tester. A revoked handset's retraction reached an uninformed member, who deleted it. Her tombstone
retracted the referral on a member who knew of the revocation, with nothing to accept.

**Cause.** A tombstone names the retracted note, and every member applied that without a test of the sender.

**Fix.** A member who knows of the revocation omits the retracted id from a tombstone that arrived after her cutoff,
unless it was accepted. The sharing member decides, as only she has the
arrival date; a test by the receiver would drop genuine retractions for lack of evidence.

**Cost.** It can [withhold a genuine retraction](deletion-drops-genuine-retraction.md). The test used only her date
[at first](wrong-date-misjudges-deleted-retraction.md). A member who shares before she has the revocation
still sends the id. Release 0.4.0 neither stores nor sends one. The retraction stays in force on the member who deleted it.

**Test.** `CopiedEntryTest.laterRetractionThatAnUninformedColleagueDeletedDoesNotApply` and
`retractionThatWasDeletedBeforeARevocationAppliesOnEveryMember`.
