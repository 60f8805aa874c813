# A restored custodian deletes a title for a revoked publisher

**Found by.** A tester.

**Symptom.** The withdrawal was later discarded, but the last copy was gone.

**Cause.** See [the member's case](restored-member-trusts-revoked-member.md).

**Fix.** The custodian has no session with that handset, and defers its catalog entries from carriers until the roster
returns.

**Cost.** That publisher's genuine entries wait too.

**Test.** `RevokedPublisherTest.restoredCustodianRefusesLaterEntries`.
