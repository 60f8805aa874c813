# A restored sender gives a referral to a revoked handset

**Found by.** A tester.

**Symptom.** The revoked member got the text, and the sender showed `delivered`.

**Cause.** See [the member's case](restored-member-trusts-revoked-member.md).

**Fix.** The sender has no session with that handset, and refuses a note to its own address with 503 until the roster
returns. A note to its facility still leaves, under the only key that the sender has, so an uninformed carrier can take
it to the revoked member. Holding it would keep an urgent referral from the honest members.

**Cost.** None beyond that refusal.

**Test.** `ForgottenRevocationTest`. `revokedMemberCannotReadANoteFromAnUninformedCarrier` is expected to fail.
