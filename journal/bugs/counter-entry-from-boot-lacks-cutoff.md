# A revocation that entered the counter at boot had no cutoff

**Found by.** A review.

**Symptom.** After a new counter and then a restore, a thief's retraction applied again.

**Cause.** A load copied the stored revocations to the counter without their cutoffs.

**Fix.** Each load compares both with the counter's [copy of the roster](restored-member-trusts-revoked-member.md).

**Cost.** None beyond that copy.

**Test.** `ForgottenRevocationTest.revocationThatIsFirstRecordedAtBootKeepsItsCutoff`.
