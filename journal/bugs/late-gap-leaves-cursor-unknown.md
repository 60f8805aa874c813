# `check` accepted omitted and repeated entries after a member's restore

A review rolled a member back, and gave it the same gap twice. A second review gave it a tombstone or a `recovered` note
with no entry for the predecessor, and a note whose predecessor the rollback had erased. Release 0.4.0 failed these
histories if a late gap came first, and the changed checker passed them.

**Cause.** After a fence, the checker took the member's cursor as unknown, so that any sequence counted as skipped. A gap
that follows its `elsewhere` entry did not end that state.

**Fix.** Such a gap sets a lower bound on the cursor. The upper bound is the highest sequence that the restored disk can
hold, from the declared snapshots; after a wipe it is 0. So an omission in the first entry after a fence now fails too,
which 0.4.0 passed.

**Cost.** A reduction has one more record for each stream and fence, which 0.4.0 cannot read. A reduction by 0.4.0 has no
upper bound.

**Test.** In `FacilityCheckTest`: `detectsASecondEntryForALateGapAfterARollback`,
`detectsAnOmissionBeforeATombstoneAfterARollback`, `detectsARecoveryWithNoSkipAfterARollback`,
`detectsTheOmissionOfAnEntryThatARollbackErased` and `detectsAnOmissionInTheFirstEntryOfAWipedMember`.
