# One late reply inflated the measured advert loss

`RadioMeasurementTest` failed once on a loaded machine, with a loss of 0.53 where the fake has 0.2. That is 45 losses in
40 trials, about one too many for each.

**Cause.** Delays were timed from the reply to the request, and losses are counted from the shortest delay. One late
reply shortens that. The failed run kept no delays, so this cause is inferred; the new test shows the same excess.

**Fix.** Delays are timed from the request, so a stall affects only its own trial.

**Cost.** None.

**Test.** `RadioProbeTest.lateReplyCountsAsNoLostAdvert`
