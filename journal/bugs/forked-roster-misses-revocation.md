# A revocation missed the other branch of a forked roster

**Found by** a review. After a restore of `roster.bin`, devices that had the lost entries kept trusting a handset that
the restored copy had revoked.

**Cause.** Contacts compared only versions, and a device ignored any entry whose version it had. A later edit from the
other branch could also undo a revocation, since the latest entry won.

**Fix.** A revocation now applies to a handset's key, on every branch and for good. The hello has a digest of the
revoked keys. If equal versions have different digests, both ends send all their revocations, and store the new ones
beside the log. Merging whole branches was rejected: they can give one index to two devices, and stored notes name
indexes. So enrolments, edits, [replacement handsets](forked-roster-misses-replacement.md) and facilities' changes stay on their branch, and `push`
[still refuses a fork](push-ignores-forked-roster.md).

**Cost.** 10 bytes in each hello of a programme that has revoked a handset. Release 0.4.0 ignores the exchange.

**Test.** `MembershipTest.revocationInAForkedRosterSpreads` and `ForkedRosterTest`.
