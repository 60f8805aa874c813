# A clinic that lost store and counter trusts a revoked handset

**Found by.** A review of the documented limits.

**Symptom.** The clinic met a worker who had not heard of the revocation, and then showed and forwarded the handset's
note. It stayed a message after the revocation arrived again.

**Cause.** The counter proves a forgotten revocation, and it was lost too. Quarantine was decided only on arrival.

**Fix.** In part. A revocation states its date. When it arrives, the handset's unread, unforwarded notes that came after
that date are quarantined. Doing that only on fenced devices failed: with no store and no counter, a
node starts as new. Doing it with no date hid genuine referrals from before the revocation. The time before the
revocation arrives stays open. The clinic's disk, counter and every frame that it receives are then the same as in a
programme that revoked nobody, so any rule treats both alike. Quarantining or not forwarding `unverified` notes does not
help, as a peer that has not heard ends that state, and it stops a clinic with one peer. Waiting for a `program push`
would hide every referral until an operator visits.

**Cost.** 9 bytes in each revocation. A device whose date is behind misses such notes; on one whose date is ahead,
earlier unread notes need acceptance too.

**Test.** `RevocationTest.revocationQuarantinesTheUnhandledNotesOfAWipedDestination`.
`destinationThatLostStoreAndCounterQuarantinesAtOnce` is expected to fail.
