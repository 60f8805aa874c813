# One outage hid the next

A tester's village reported daily, was cut off for 14 days, had one visit, and was cut off again. After 15 more days it
was still `reporting`.

**Cause.** The usual silence was the last one, so the outage became usual.

**Fix.** `SilenceHistory` keeps each device's longest silences of five weeks, and the usual one is the second longest. A
maximum would have hidden outages for longer, and a median fails for [visits with several
sessions](weekly-visitors-shown-cut-off.md).

**Cost.** Up to about 110 bytes for each report at headquarters, in an optional field. A schedule slower than five weeks
is never usual.

**Test.** `FleetTest.singleOutageDoesNotBecomeTheUsualSilence`.
