# The host's writes and the order of its steps

## Problem

With [leases](checkpoint-leases.md), sockets and the codec were 26% of a replay's CPU time. A village's batch is one step, and each
reply was a system call that woke a thread. The earliest devices also crawled, as each of their round trips queued behind all others.

```sh
vikela scenario generate nation --seed 31 --villages 10 --days 4 --warmup-days 1 -o n10
vikela replay n10 --seed 31 --output out --file-scale 1024 --replayers 1 \
  --devices-per-process 1000 --set crowd.coalescing_s=1
```

## Changes

Every figure is one run. "Busy" is two days without a market at a load of 50 to 140, where only CPU time means anything; those runs had equal digests.

| change | measured on | by itself |
| --- | --- | --- |
| Each worker holds its replies while steps are queued; frames go through one direct buffer; only a sync wakes another worker | Busy | Transport 77 to 65 s, all CPU 305 to 284 s |
| The workers share the held replies, for at most 1 ms | Busy | 63 s: nothing. Kept, as a sync no longer flushes. |
| One connection to the host for three | `n10`, 4 cores | Transport 116 to 79 s, but wall 188 to 197 s. **Not kept.** |
| The earliest step runs first | Busy | Wall 138 to 128 s, within the noise |
| A crowd's steps with frames run first | `n10`, 8 cores | Idle in gatherings 127 to 90 core seconds; wall 163 to 152 s |
| 48 workers for 16, and a batch in four parts | `n10`, 8 cores | Wall 152 to 133 s. The workers were kept. |
| A batch in four parts | `n10`, 4 cores | 197 to 195 s. Not kept. |
| All but the 48 workers and the last row, with longer idle leases | `n10`, 4 cores | Wall 203 to 188 s; CPU 633 to 584 s; transport 154 to 116 s |

The `n10` rows ran four variants at once on separate cores of an idle machine, **with one disk**. A deeper queue takes a larger share of a
shared disk, so the workers' gain is overstated. Alone on 8 cores, with two connections and 16 workers, `n10` took 99 s. The final combination was not timed.

## What is left

| core time of that run | device | store | transport | engine | collector, compiler, other | idle on disk | idle in the market |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seconds | 179 | 116 | 99 | 31 | 93 | 181 | 67 |

Its 519 CPU seconds alone need 65 s. The disk is next: 441,000 syncs, each before a frame leaves its device.

Stepping devices inside the replayer would remove the transport. It was rejected, because a host could no longer be killed or paused by itself.

## Wrong guesses

- Holding replies was expected to halve the transport. One step in ten syncs, so a worker's bursts are short.
- One connection looked best by CPU time. Its one reader also runs the engine, and the cores then idle.
