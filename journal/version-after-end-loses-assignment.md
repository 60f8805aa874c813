# The next version of an ended title was assigned to nobody

A tester withdrew a chart, or let it expire, and published the correction under its name. No phone fetched it.

**Cause.** An ended title passed on its labels and villages only if `replaces` named it.

**Fix.** New content also inherits from this device's ended titles of the same name, if none is live.

**Cost.** Such titles have no order, so several pass on the union of their villages.

**Test.** `InheritanceTest.correctionInheritsFromTheWithdrawnTitleOfItsName`
