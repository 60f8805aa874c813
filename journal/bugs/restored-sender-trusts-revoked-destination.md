# A restored sender gives a referral to a revoked handset

**Found by.** A tester.

**Symptom.** The revoked member got the text, and the sender showed `delivered`.

**Cause.** The restore undid the revocation and the facility's key rotation.

**Fix.** The counter's [copy of the roster](restored-member-trusts-revoked-member.md) restores both. Refusing only the revoked
handset's sessions had failed: an uninformed carrier took the note to it, under the old key.

**Cost.** None beyond that copy.

**Test.** `ForgottenRevocationTest.revokedMemberCannotReadANoteFromAnUninformedCarrier`.
