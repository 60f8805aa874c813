# A clinic that lost store and counter trusts a revoked handset

**Found by.** A review of the documented limits.

**Symptom.** The clinic met a worker who had not heard of the revocation, and then showed and forwarded the handset's
note. It stayed a message after the revocation arrived again.

**Cause.** The counter proves a forgotten revocation, and it was lost too. Quarantine was decided only on arrival.

**Fix.** The data directory has a mirror of the counter's [copy of the roster](restored-member-trusts-revoked-member.md),
outside the store, so the clinic keeps the revocation.

If that mirror is lost or restored too, the revocation's date serves once it arrives again: the handset's unread,
unforwarded notes that came after that date are quarantined. Doing that only on fenced devices failed, as such a node can
start as new. Doing it with no date hid genuine referrals from before the revocation.

No fix is possible for the time before that. Take two histories in which the clinic loses everything since its
enrolment: in one it had heard of a revocation, and in the other nobody was revoked. Its files, clocks and frames are
then equal, and the device is deterministic, so it gives one answer. The first needs a quarantine, and the second a shown
referral. Waiting for a `program push` would hide every referral until an operator visits.

**Cost.** A second sync for each commit that changes the roster, 32 KiB, and 9 bytes in each revocation. A device whose
date is behind misses such notes; on one whose date is ahead, earlier unread notes need acceptance too.

**Test.** `RestoreTest.clinicThatLostStoreAndCounterKeepsARevocation` and
`RevocationTest.revocationQuarantinesTheUnhandledNotesOfAWipedDestination`.
`destinationThatLostStoreAndCounterQuarantinesAtOnce` is expected to fail.
