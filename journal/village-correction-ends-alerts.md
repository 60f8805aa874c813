# Correcting a village's name ends its alerts and assignments

A tester changed the spelling in every row of the register. A phone that lacked the village's active alert never showed
it, and its titles were no longer assigned.

**Cause.** The catalog names a village by its index, and a new spelling gets a new index.

**Fix.** None was tried. `sync` could keep the index when all of a village's devices move to one new name.

**Test.** `AudienceTest.alertOutlivesTheCorrectionOfItsVillagesName`, which is expected to fail.
