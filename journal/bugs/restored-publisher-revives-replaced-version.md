# A restored publisher revives a replaced version

**Found by** a review. She published her old file again, and phones downloaded it as current.

**Cause.** A newer incarnation's listing overrode the replacement that it had forgotten.

**Fix.** Each statement counts the retractions of its listing that the signer knows, and a higher count wins.
Ordering by revision first was rejected, as it would change stored catalogs.

**Cost.** An optional field. A publisher on release 0.4.0 cannot undo a later release's replacement, so publishers
should upgrade together. A replacement that 0.4.0 signed is not protected.

**Test.** `VersionChainTest.restoredPublisherRevivesAReplacedVersionOnlyInKnowledgeOfTheReplacement`
