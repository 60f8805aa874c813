# A restored member's second onward copy both replaced and repeated her first

**Found by** `OnwardBurnTest`, seed 174, after onward notes were linked by their versions.

**Cause.** Both copies named one original in `correctedIds`, so the version graph also ordered them as two corrections.

**Fix.** Only their versions and rounds relate two onward notes.

**Test.** `OnwardUpdateTest.correctionThatARestoredMemberSendsAgainIsOnlyARepeat`.
