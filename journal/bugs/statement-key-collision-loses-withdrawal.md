# A reinstatement cancels a concurrent withdrawal of a title with two publishers

**Found by** a tester. A chart that was withdrawn for a wrong dose stayed live.

**Cause.** A statement's key was its log's nonce plus its revision. One withdrawal signs equal revisions for two
publishers' listings, so the second statement was taken for the first.

**Fix.** A retraction's key has the hash of the statement in place of the revision.

**Cost.** One SHA-256 for each use of such a key. No release has stored the former keys.

**Test.** `VersionChainTest.reinstatementUndoesOnlyTheWithdrawalsThatItsPublisherKnows`
