# A restored member takes a revoked member's deletion

**Found by.** A tester.

**Symptom.** A deletion on a revoked handset erased a confirmed referral on every member, through one whose restore had
undone the revocation.

**Cause.** The counter proved that some revocation was forgotten, but not whose, so sessions trusted every peer.

**Fix.** Counter record 10 names the latest revoked or replaced handsets, and the handshake refuses one whose withdrawal
the roster lacks. Distrusting every peer would stop urgent referrals, and only about three signed entries would fit the
counter.

**Cost.** 512 bytes of the counter, which name about 35 handsets, and one more sync for each commit with a withdrawal.
Earlier withdrawals, replacements stored by 0.4.0 and removals from a facility are not named.

**Test.** `ForgottenRevocationTest.memberTakesNoDeletionFromAWithdrawnMember`.
