# A restore forgot another branch's revocation

A tester restored a clinic that had learned a revocation from another branch of the roster. The thief's note was shown.

**Cause.** The quarantine compared roster versions, and that revocation does not raise the clinic's.

**Fix.** A note is also quarantined if the counter names its handset as revoked.

**Cost.** None.

**Test.** `RevocationTest.restoreKeepsTheQuarantineForAnotherBranchsRevocation`.
