# An old fleet report replaced a newer one

A tester's courier was off for 12 days with a report. When it arrived, a handset that had been silent for 10 days read
`reporting`.

**Cause.** Reports from both sides of a restart were ordered by minimum age, which omits unproved downtime.

**Fix.** Headquarters and carriers order them by estimated age, which includes it. If the carrier's clock was reset,
headquarters also refuses an epoch that another has followed. An unseen epoch behind a reset clock cannot be ordered,
and is shown with an age of "at least".

**Cost.** After a handset's restart, a carrier whose clock jumped forward while it was off can lose one report.

**Test.** `FleetTest.oldReportOfACarrierThatWasOffReplacesNoNewerOne`.
