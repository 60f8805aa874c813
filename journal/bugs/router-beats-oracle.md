# The router beat the oracle

A tester paused a sender across a note's time, and got 100% in time beside the oracle's 0%.

**Cause.** The oracle stops at the row's expiry, but the run's figures counted later showings. A note outlives its
row if it is submitted late, or its holders' age clocks stop.

**Fix.** Shares, waits and the list of late notes count a showing after the row's expiry as none. Shortening a
deferred note's lifetime would cover only the first case.

**Cost.** Shares of runs with faults can be lower. `note_results.csv` still has the showing.

**Test.** `SimulateCommandTest.noteThatIsShownAfterItsRowExpiredIsLateAsForTheOracle`.
