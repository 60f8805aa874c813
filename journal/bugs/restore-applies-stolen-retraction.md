# A restore applied a thief's retraction again

**Found by** a tester.

**Symptom.** A genuine referral was retracted until the revocation returned.

**Cause.** The commit counter had the revocation's date, but not its cutoff.

**Fix.** The counter's [copy of the roster](restored-member-trusts-revoked-member.md) has the cutoff too.

**Cost.** About 50 bytes for each revocation.

**Test.** `RevocationTest.restoreAppliesNoRetractionFromAfterTheCutoff` and
`restoreUndoesNoRetractionFromBeforeTheCutoff`
