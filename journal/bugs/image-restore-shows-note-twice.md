# A restored disk image shows a note again

**Found by.** A review of the documented limits, and burn seeds 4063, 9345 and 9537.

**Symptom.** A clinic showed a note, and was restored with its counter. A carrier then brought another copy, and it
showed that. In seeds 9345 and 9537 the repeat follows later notes. In seed 4063 the
restored clinic releases a gap for it,
and the shown note ends `expired_unconfirmed`.

**Cause.** The image holds everything that the device stores.

**Fix.** None is possible. Take two runs with the same image. In one the device stays off after the backup; in the other
it shows the note, and is then restored. At the next start its store, counter and clocks are equal, and so are the
frames of a carrier that has met nobody since. It must show the note in the first run, so it does in the second. Only a
peer that saw the later state can tell them apart. Waiting for all possible peers after each start would stop delivery,
and fencing at each start would make every carried note undeliverable.

**Cost.** Nothing was changed.

**Test.** The three `restoredImage` tests of `ForkTest` are expected to fail. They script the cases of those seeds,
because a seed stops reaching its case when an unrelated change alters its schedule, as 4063 and 9345 did.
