# A correction took an older version's course and villages

A tester withdrew two versions with different assignments. The third took those of the first.

**Cause.** [Inheritance from ended titles](version-after-end-loses-assignment.md) merged them, since they have no order.

**Fix.** They pass on their labels and villages only if all agree.

**Cost.** Otherwise the correction has none, as in 0.4.0. Ordering them needs a revision that spans titles, which was
not tried.

**Test.** `InheritanceTest.correctionTakesNothingFromAnOlderEndedTitle`.
`correctionInheritsFromTheLastOfEndedTitlesThatDiffer` is expected to fail.
