# A colleague's copy bypassed the quarantine

**Found by.** A tester.

**Symptom.** A member who knew of a revocation copied the revoked handset's note from one who had not heard, and showed
it as a message.

**Cause.** Only a direct arrival checked the sender's standing. A copy kept the first member's flag.

**Fix.** A copy is quarantined if its handset is revoked and nobody has accepted it. Notes that a colleague has read are
not exempt, as she read them with no warning. Accepting a note now keeps its `forwarded` mark unless it was set aside;
otherwise the member that had forwarded it would lose the mark for good.

**Cost.** A new or wiped member also quarantines the old notes of a handset that is revoked by then. She cannot tell
them from forged ones.

**Test.** `CopiedEntryTest.memberWhoKnowsOfARevocationQuarantinesACopy`.
