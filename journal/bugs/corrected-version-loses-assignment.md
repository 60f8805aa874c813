# The correction of a withdrawn title is assigned to nobody

**Found by** a tester. `--replaces` with a withdrawn title succeeded, with no villages, course or language.

**Cause.** Only live listings counted as predecessors.

**Fix.** An ended title that is named explicitly passes on its labels and villages. It stays withdrawn, so its
notices stay.

**Cost.** None.

**Test.** `InheritanceTest.correctionInheritsFromTheWithdrawnTitleThatItReplaces`
