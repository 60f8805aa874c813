# One of two concurrent assignments is dropped

**Found by** a review. The publisher with fewer changes lost hers.

**Cause.** Assignments were ordered by a count, which cannot tell later from concurrent.

**Fix.** An assignment names those that its signer knew. The others stay, and their villages are merged.

**Cost.** About 11 bytes for each earlier log that assigned the title, in an optional field. Release 0.4.0 still
merges by count, and its stored assignments keep that meaning.

**Test.** `InheritanceTest.concurrentAssignmentsMergeWhateverTheirCountsUntilOneSupersedesBoth`
