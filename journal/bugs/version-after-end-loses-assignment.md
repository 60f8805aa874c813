# The next version of an ended title was assigned to nobody

A tester withdrew a chart, or let it expire, and published the correction under its name. No phone fetched it.

**Cause.** An ended title passed on its labels and villages only if `replaces` named it.

**Fix.** Content that is new under a name also inherits from this device's ended titles of that name, if none is live.

**Cost.** None. Of several ended titles, [the last counts](correction-inherits-from-older-ended-title.md).

**Test.** `InheritanceTest.correctionInheritsFromTheWithdrawnTitleOfItsName`
