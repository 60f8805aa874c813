# A title expired early in a paced replay

`BlackBoxIT` failed once with `RECEIVED_FILE_LOST`. Nine devices listed a title as expired 14.5 to 14.7 wall seconds
after it was sent, and its publisher after 14.9. The checker allows 250 ms of error.

**Cause.** Not established. The publication's call took 925 ms, so the publisher's replayed clock may have lagged behind
the wall clock by which the checker judges.

**Fix.** None was tried, and the checker is unchanged.

**Cost.** The test can fail again.

**Test.** None shows it reliably.
