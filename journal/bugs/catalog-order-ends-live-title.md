# A rename that arrives in reverse deletes the title

**Found by** a tester. The withdrawal of an old name overtook the new name. The copy was deleted, and a request
ended as `undeliverable`.

**Cause.** Logs arrive in id order, and a device acted on each page.

**Fix.** A statement that ends one name lists the statements that keep the title live. While one of these is
missing, the device deletes nothing, ends no request and gives no notice. Waiting for equal digests was rejected,
because the peer's catalog may be partial too. For release 0.4.0's statements, a sole listing whose withdrawal is
not counted proves the same.

**Cost.** 10 bytes for each remaining name, in an optional field.

**Test.** `VersionChainTest.endOfANameThatOvertakesAnotherNameEndsNeitherCopyNorRequest`. `CatalogConvergenceTest`
fails on 11 of its 40 seeds with release 0.4.0, and passed 1,000 seeds with the fixes.
