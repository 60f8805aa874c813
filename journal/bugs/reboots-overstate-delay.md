# Reboots overstated a note's delay

Two of three loaded runs of `BlackBoxIT`'s plan failed with `WRONG_AGE`: `delay_s` was 3 or 4 s too high, and 2 are allowed.
Each note's sender had rebooted three to five times. [Earlier saves](write-waits-for-lagging-device.md) had made that more likely.

**Cause.** Each outage was rounded up to whole seconds, and the errors added up.

**Fix.** Their sum is rounded down. After an outage, the destination already raises a low estimate to the difference of the wall clocks.

**Cost.** Without that correction, an estimate is up to a second low; see [reboots-understate-age](reboots-understate-age.md). `min_delay_s` and expiry do not change.

**Test.** `OutageEstimateTest`.
