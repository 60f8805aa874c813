# A mother's answers appeared under her baby

A tester saw it in a browser: the answers that followed a nested repeat stood under its last heading.

**Cause.** The app had one indent for every depth, and marked no end of a group. The archive's text had no indent at
all.

**Fix.** The app draws a box around each group, and the archive indents by depth.

**Cost.** The archive's text of a submission gains leading spaces.

**Test.** `OpenNoteTest.answerAfterAGroupIsOutsideThatGroupsBox`, `AnswersTest.archiveIndentsTheAnswersOfAGroup`.
