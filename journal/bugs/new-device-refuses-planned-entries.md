# A device that is enrolled during a planned replacement gets titles late (open)

**Found by** a tester. `enroll --replace` prepared a publisher's new laptop, and the old one published. A worker who was
enrolled before the `push` refused that title.

**Cause.** A replacement in the initial roster has a [provisional cutoff](new-device-accepts-revoked-publisher.md) at its date,
for at most seven days.

**Fix.** None. Limiting provisional cutoffs to revocations cured this, but a new device then accepted a thief's title after a
pushed replacement. In both histories it has the same roster, and meets a peer that has the title and lacks the replacement.
The delay is the lesser harm.

**Cost.** None.

**Test.** `ReplacementCutoffTest.deviceThatWasEnrolledDuringAPlannedReplacementAcceptsEarlierEntries` is expected to fail.
`deviceThatWasEnrolledAfterAPushedReplacementRefusesLaterEntries` failed with the attempt.
