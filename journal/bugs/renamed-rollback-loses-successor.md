# A rollback under another name deletes the current version

**Found by** a tester. The replaced copy was deleted at once, and its request failed.

**Cause.** The chain of versions followed the successor's old listing of the same name, which led back to the start.

**Fix.** A replacement states the successor's name if that differs. Without it, the search tries the successor's
other listings before it gives up.

**Cost.** An optional field.

**Test.** `VersionChainTest.rollbackUnderAnotherNameIsTheLatestVersion`
