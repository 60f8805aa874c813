# A correction took an older version's course and villages

**Found by** a tester, who withdrew two versions with different assignments. The third took those of the first. A first fix
passed nothing on if they differed, so no phone fetched the third.

**Cause.** [Inheritance from ended titles](version-after-end-loses-assignment.md) had no order among them. A publisher
starts a new log at each restart, and a revision counted only within one title.

**Fix.** A listing states a name revision, one above that of the publisher's other titles under that name. The ended title
with the highest passes on its labels and villages.

**Cost.** About 3 bytes in the entries of a name's later versions, in an optional field. Versions that were both published
and ended by release 0.4.0 have no order, and pass on their values only if they agree.

**Test.** `InheritanceTest.correctionInheritsFromTheLastOfEndedTitlesThatDiffer`, the three tests after it, and
`correctionTakesNothingFromAnOlderEndedTitle`.
