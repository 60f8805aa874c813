# Facts replace the arrival forecast

**Problem.** [The forecast](arrival-forecast.md) was wrong by over 30 points on both real traces, and worse than the base
rate. It called a note with a live path unlikely. A correction from the sender's receipts still left 27 and 31 points.

**Options.** Keeping it with a caveat leaves a number that people act on. A mean delay of the receipts hides a route that has
broken, because notes that never arrive do not count. So the sender lists the outcomes of its last five notes to the
destination, with those that expired, beside where the note is. The immediate warning of an urgent note stays: it is shown
unless most of those receipts came within a day. That errs toward warning, since a receipt needs the way back too.

**Routing is unchanged.** On `clinic` seed 101, `note_results.csv` is byte for byte that of 0.5.0 with only the simulator's
forecast call removed. The wrong guess was that it would equal plain 0.5.0: asking for a forecast built an advert, which can
refresh the estimator's daily routes, so looking at a note changed later routing. The 24 h ratio is 0.929 with that call and
0.927 without it; on `district` seed 34, 0.929 and 0.928.

**Cost.** One small row for each destination. The history keeps one unused field, and the tally two unused names, since both
encodings are positional and earlier outputs must open.
