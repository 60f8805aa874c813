# Reboots understated an age that served as an upper bound

A tester read that [rounding each outage down](reboots-overstate-delay.md) makes an estimate up to a second low for each reboot.
It was not reproduced on real processes.

**Cause.** The errors added up. `Incarnations.findLatestStampMicros` could then date a destination's fence before a stamp that preceded it.
`ReleaseTime.isAfter` compares two estimates with a margin of one second, which the errors exceeded with either rounding.

**Fix.** The outage log keeps milliseconds, and rounds only their sum down. `findLatestStampMicros` adds a second after an outage.

**Cost.** An optional field of up to 3 bytes for each of at most 128 outages. An estimate can still be a second low for each holder that rebooted.

**Test.** `OutageEstimateTest`.
