# A clock that is ahead keeps a revoked publisher's alert from other devices

**Found by** `BurnTest` with cancellations, on seed 434 at 804cb601. One device kept an alert that another refused from
it for ever.

**Cause.** A holder judged an entry by the earlier of its release and arrival times, but sent the release time alone.

**Fix.** It sends the time by which it judges, so every device accepts what one informed device keeps.

**Cost.** Any uninformed carrier whose clock is behind the revocation validates later entries, and not only the first
receiver.

**Test.** `RevokedPublisherTest.clocksThatAreAheadDeleteNoGenuineTitleOnOtherDevices`
