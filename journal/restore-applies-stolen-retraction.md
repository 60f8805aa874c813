# A restore applied a thief's retraction again

**Found by** a tester.

**Symptom.** A genuine referral was retracted until the revocation returned.

**Cause.** The commit counter had the revocation's date, but not its cutoff.

**Fix.** Counter record 10 has the cutoff too. An entry that is recorded only at boot, after an upgrade or a crash, has
none.

**Cost.** 1 to 5 bytes for each entry, so the counter names about 30 handsets instead of 35.

**Test.** `RevocationTest.restoreAppliesNoRetractionFromAfterTheCutoff` and
`restoreUndoesNoRetractionFromBeforeTheCutoff`
