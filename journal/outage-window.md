# The virtual time that a fault costs an unpaced replay

## Problem

At `--speed max`, the others ran on without limit once a process had timed out. A second of wall time is
hours of virtual time, so a run with faults measured the harness. Reading the code found two more leaks,
which a kill shorter than the timeout also has:

- An encounter that evicted a device ran on without it, even if the stay had not begun.
- A restarted replayer skipped to its peers' time, although an unpaced run has no common present.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Limit every replayer's lead | A barrier in every fault-free run |
| A fixed pace during an outage | At speed 60, a 28-day run needs 11 hours to end without a lost machine. |
| Wait five minutes, then run freely | The least loss for short outages, but none is ever out of range, and the first second after the limit costs hours. |
| A window that doubles | Chosen. `t` seconds after a timeout of `T`, it is `10 s × (2^(t/T) − 1)`. |

The window holds back only the steps and stays that need the missing process, so a fault-free run never
consults it. An encounter now waits for an evicted device within the same window, and a restarted
replayer continues from its checkpoints. The three changes were not measured apart.

## Results

`tiny`, seed 1, 7 days, two replayers, four cores. Each fault began 12 s into a run of about 40 s. Each
cell is one run, with the 24 h ratios of 29 urgent notes and of the routine ones. The two builds also
differ in their device code.

| fault | before | after |
| --- | --- | --- |
| None | 1.00, 0.98 | 1.00, 0.99 |
| Device host paused 25 s | **0.10, 0.19** | 1.00, 0.98 |
| Replayer paused 25 s | 1.00, 0.96 | 1.00, 0.98 |
| Replayer paused 60 s | **0.76, 0.75** | 1.00, 0.97 |
| Partition of 25 s, by a stalled proxy | **0.76, 0.75** | 1.00, 0.96 |
| Four kills of replayers | 1.00, 0.98 | 1.00, 0.95 |
| Four kills of a host | 1.00, 0.98 | 1.00, 0.98 |

- Afterwards at least 99.6% of contacts were captured. The rest of the routine loss is probably that of
  rebooting: in `simulate`, one 1 s crash of ten devices gave 0.97 to 0.99.
- Alternating fault-free runs of one build took 34-65 s without the change and 37-57 s with it, five each
  on a noisy machine. The digest equals that of `simulate`.
- The paused host also caused 1,426 false violations, because an outage was recorded only when it ended.
  It is now recorded at the end of the run too, and a host that never returned caused none.

## Edited scenarios

The fingerprint of a resumed run omitted the traffic tables. Digesting every parsed row took 6 s for
`district` and 29 s for ten days of `nation` on two cores, and each restarted replayer repeats it. It now
digests the files' text.
