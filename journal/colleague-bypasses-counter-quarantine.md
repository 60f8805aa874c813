# A colleague's copy bypassed the counter's quarantine

After a tester's joint restore, only the counter listed a handset as revoked. Its note to the facility was shown as a
message when an uninformed member shared it.

**Cause.** `InboxLog.appendReplica` consulted only the roster.

**Fix.** Direct and shared notes use one test, which includes the counter's handsets.

**Cost.** Such a note is also quarantined if it reached the uninformed member before the revocation.

**Test.** `LostRevocationTest.noteThatAnUninformedColleagueSharesIsQuarantined`.
