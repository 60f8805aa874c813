# Scaling to 1,000 machines

Villages are placed in consecutive ranges, each encounter has its own arbiter, and a machine connects
only to those it lends to or borrows from. These runs test that nothing grows with the whole. Each is
one run on virtual machines with a 2 ms round trip, whose processors differ by up to a factor of 2.
Wall time is that of the slowest machine, start-up and its local check included. "Equal" means the same
`commit_digest` as `simulate` on one machine: every recorded commit, at the same virtual time.

## 750 devices a machine

Commit `b04a9f6`, 2 cores a machine, no files, three days with a market in each district:

```sh
vikela scenario generate district --seed 2 --villages $((10 * N)) --days 3 --warmup-days 0 \
  --titles 0 --recipe-only --output scenario
vikela replay scenario --output run --devices-per-process 1000 --hosts hosts --host-index $I
```

| machines | devices | wall | a day | ratio | result | `simulate`, 8 cores | p99 device: state, control bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 3,000 | 228 s | 76 s | 1 | equal | 32 s | 3.9 MB, 388 KB |
| 16 | 12,000 | 246 s | 82 s | 1.08 | equal | 116 s | 3.6 MB, 402 KB |
| 64 | 48,000 | 215 s | 72 s | 0.95 | equal | 570 s | 3.7 MB, 390 KB |

The same runs at `2b7b766`, on machines of one processor family, took 101, 126 and 131 s, a growth of
1.30. All three were equal to `simulate`.

## One process for each device

| scenario | commit | machines | wall | result |
| --- | --- | --- | --- | --- |
| `tiny` at file scale 1, 24 processes | `e576986` | 4 | 296 s | equal |
| `district`, 7 days, file scale 1024, 3,000 processes | `b04a9f6` | 84 | 1,053 s | equal |

A device's process was about 90 MB resident. Each market took 3 to 4 minutes, with its 400 devices in
separate JVMs on dozens of machines. Spreading a market over machines only adds round trips, so more
machines allow more devices, and do not make one district faster.

## Failures

`nation` on 1,000 one-core machines, commit `2bd4f7f`:

```sh
vikela scenario generate nation --seed 2 --days 3 --warmup-days 0 --recipe-only --output nation
vikela replay nation --output run --file-scale 1024 --devices-per-process 400 \
  --hosts hosts --host-index $I
```

| | |
| --- | --- |
| Size | 100,000 devices, 2,295,081 notes, 1,542,163 sessions, 33 markets, files flowing |
| Faults | Power loss, dropping unsynced writes, on 20 machines early and on 10 at a market, each restarted with the same command; 100 machines partitioned from the rest for about 45 s |
| Wall time | 349 s from the first start to the last exit |
| Verdict | All 1,000 machines reported; 0 violations, 0 titles lost, 0 radios out of energy |
| Merging | 33 MB of reductions; `check` took 15 s with a 4 GB heap limit |

Three days are too few for any note to reach its expiry, so this run scores no delivery and does not
exercise expiry reports. A longer, smaller one does: `clinic` for 14 days on 4 machines at `21b77d8`,
with a power loss, a killed replayer, a full disk, a one-way partition and a paused machine, had 0
violations.
