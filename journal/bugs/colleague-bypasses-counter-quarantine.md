# A colleague's copy bypassed the counter's quarantine

After a tester's joint restore, only the counter listed a handset as revoked. Its note to the facility was shown as a
message when an uninformed member shared it.

**Cause.** `InboxLog.appendReplica` consulted only the roster.

**Fix.** Direct and shared notes use one test, `mayBeRevoked`, which includes the counter's handsets and a
revocation that it holds only by version. The first fix omitted the latter, which a tester found.

**Cost.** Such a note is also quarantined if it reached the uninformed member before the revocation.
While a revocation is missing, the shared notes of every unverified sender are quarantined, as direct ones are.

**Test.** `LostRevocationTest.noteThatAnUninformedColleagueSharesIsQuarantined`.
