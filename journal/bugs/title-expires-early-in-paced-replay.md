# A title expired early in a paced replay

`BlackBoxIT` failed once with `RECEIVED_FILE_LOST`. Nine devices listed a title as expired 14.5 to 14.7 wall seconds
after it was sent, and its publisher after 14.9. The checker allows 250 ms of error.

**Cause.** A device that lags the pace adds its lag to a lifetime. A publication is several calls, and its lifetime starts
in the last, but the handler read the lag before the first. That was the lag of the device's previous call, so the title
expired early by as much as the lag had grown since. The failed run's 925 ms fit calls that each wait 100 ms for a
lagging device; its record is lost, so the lag itself is not known. Alerts added no lag at all. Notes and file requests
were right.

**Fix.** The lag is read in the call that lists the title, and in the one that sends an alert. An alert's is added to the
unsigned expiry, so that a repeat under its key still has the same `ttl_s`.

**Cost.** None.

**Test.** `LaggingDeviceTest`, for titles, alerts, notes and requests. In a replay whose device lagged behind a paused peer, a
title and an alert with 45 wall seconds to live expired after 39.9 and 30.3 before the fix, and both after 46.6 with it.
