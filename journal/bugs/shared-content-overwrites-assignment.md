# A new version of one name unassigns another

**Found by** a tester. Kisian's chart became the new version of Maseno's, and lost Kisian.

**Cause.** The predecessor's villages overwrote those of the content.

**Fix.** Live content keeps its villages and gains the predecessor's. `CatalogConvergenceTest` then showed them
leaking into the content's own earlier successors, so the publisher signs those again if they would change.

**Cost.** None.

**Test.** `InheritanceTest.liveContentThatBecomesAnotherNamesVersionKeepsItsOwnVillages`
