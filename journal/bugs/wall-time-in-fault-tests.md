# Fault tests failed on a busy machine

CI failed both `BlackBoxIT` tests on a machine whose load reached about 90 on 32 cores. A review found the last row,
which had failed `StoreCrashTest`.

| Test | Cause | Fix |
| --- | --- | --- |
| `BlackBoxIT`, kills and pauses | A lagging device confirmed notes at wall second 119. It adds its lag to a lifetime, so theirs outlasted the scenario of 110 s, and no outcome was possible. | The scenario has a tail of 90 s with no contacts. Each confirmation and outcome is due when the device's own clock passes the end of the recovery, which a poll must see. Only an item whose lifetime ends later may be pending then, and it must expire within 5 s of that end. |
| `BlackBoxIT`, lost machine | No note ended `undeliverable`. The load began after a fixed 8 s and ended 28 s later, probably too soon after the replacement's start. | The load starts when both machines have, and lasts until 15 s after the replacement's first answer, and at least 28 s. Nothing in the tail counts as a delivery or a required statistic. The machine is lost only once its inbox has an entry. |
| Every freeze | SIGSTOP was assumed to act at once, or in 200 ms. | On Linux, `ProcessFreezer` waits until every thread has stopped. |

No rule, seed, rate or lifetime changed. On two shared cores, the black box's first run then passed with a slowest save
of 131 s, beyond the end of the old scenario. A repeat had no unresolved item either, but three ages were 21 s low, which
failed a trial limit of 20 s; see [black-box-excuses](../black-box-excuses.md).

A review found the first version looser than the original: one late write moved all of a device's deadlines, and
confirmations and statistics had the whole tail. `DeadlineRules` closes that, with doctored records in `RecordValidatorTest`.

**Cost.** `BlackBoxIT` takes 3 minutes longer, mostly idle. Stopping the cluster when all items had resolved would save
that, but `check` would then judge an incomplete run. A cluster that lags by more than the tail once covered it between
two polls, so the launcher is then paused until the last poll.
A write that is confirmed after wall second 180 fails the test; see [write-waits-for-lagging-device](write-waits-for-lagging-device.md).

**Reverted after an independent review.**

- At a load of 90, a run of the lost machine had no `streams_resumed`: the load had ended before the courier's clock reached the
  replacement. Pausing the load until then passed, but also let a product that cannot keep pace pass. The test thus needs a machine that is not overloaded.
- `ReplayFaultIT` and `ViolationReportIT` must fit saving, a kill and a restart into 15 or 20 wall seconds. Killing the
  whole run instead stopped its clock, but no longer tested a live launcher's restart of one host, and failed 5 of 6 and
  1 of 12 runs on a bug in the product: [resumed-clock-hides-erased-notes](resumed-clock-hides-erased-notes.md).
- `UnpacedFaultIT` fails if a restart takes over 15 s. Pausing the other replayers after 8 s let one of 4 minutes pass.

All three have their original faults and limits, so a machine that is busy enough can still fail them.

**They now run alone.** CI failed the lost machine again, with no `streams_resumed`. Six concurrent runs at a load of 110 all failed, and
two showed just that. The surviving machine's devices had covered 6 and 3 paced seconds after 53. Its processes used half a core: in
one run's `timeline.csv` they made 45 syncs a second, and spent the time in syncs and in round trips between threads that had no core. Every note was
thus sealed before the courier reached the replacement. I first suspected that a kill during a contact stalls the courier until a
timeout, but the lag began before the kill. A single run, beside mostly low-priority work, kept its pace and passed.
Every test that starts a paced cluster has the annotation `@Paced`. `.ci/run` runs them one at a time, when its other builds have ended, which takes
about eight minutes longer than four at a time. `core`, which has no timeouts, runs at a lower priority. No limit, workload or seed changed.

**Unchanged.** The sleeps in `RestoreTest` and `ReplayFaultIT` are lower bounds, which load cannot break.
`UnpacedFaultIT` must inject its faults before the 200th note; in one measurement the last came at the 12th.
`PortAllocator` already reserves ports across test JVMs.
