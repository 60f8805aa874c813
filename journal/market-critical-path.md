# The critical path of a market

These measurements are of the crowd protocol at commit `aed708b`, which
[crowd-admission](crowd-admission.md) replaces.

## Problem

A market of `district` is about 11,000 batches, each of which waits for its slowest step. Twelve
markets in a row are three quarters of [a simulation's time](simulation-speed.md). One market at
`940017d`, with every step timed on one thread of a busy machine:

| Slowest step of the batch | Batches | CPU | Path on 32 threads |
| --- | --- | --- | --- |
| Frames of a session, more than 3 devices | 3,600 | 14.8 s | 2.2 s |
| Frames of a session, up to 3 devices | 3,700 | 0.9 s | 0.8 s |
| A timer, mostly to compose a beacon or plan a round | 1,400 | 9.6 s | 1.2 s |
| Beacons | 660 | 14.3 s | 0.5 s |
| Everything else | 3,200 | 3.9 s | 0.5 s |

## Option 1: no barrier between batches

A step would start as soon as every step more than one lookahead before it has ended. I computed the
best case from the recorded steps before building it: 32 threads, each device's steps in order, and no
cost for the engine.

| Lookahead | 20 ms | 100 ms | 250 ms | 1 s | 2 s |
| --- | --- | --- | --- | --- | --- |
| Path of one market | 5.5 s | 5.2 s | 5.1 s | 3.6 s | 3.2 s |

The radio's latency allows 20 ms, and the coalescing that devices ask for at most 250 ms, which gains
7%. I had expected half. Only about a quarter of the 250 ms ticks have a session step, so there is
seldom anything to overlap with. Following each session by itself is not possible either: any step may
send, which changes every other sender's share of the channel, and so its frames' arrival and its
battery reading. **Not built.**

## Option 2: fewer batches

`district`, seed 1, file scale 1024, `7b8ab0b`, 32 idle cores, one run each. The first row was the
machine's first run, which costs 7 to 10 s.

| `crowd.partner_interval_rounds` | Coalescing | Wall | Urgent in 24 h, over the oracle | Unmet requests | Median control bytes |
| --- | --- | --- | --- | --- | --- |
| 2 | 250 ms | 87 s | 0.888 | 304 | 4,415 |
| 4 | 250 ms | 80 s | 0.885 | 315 | 4,799 |
| 6 | 250 ms | 70 s | 0.885 | 333 | 5,215 |
| 4 | 1 s | 66 s | 0.885 | 341 | 4,831 |

This is the only large gain left, and by itself it costs late referrals, unmet requests and control
bytes. The default became 4, with more dials in a round and a higher carrier utility. Those sessions use
up the gain: seed 2 takes 85 s. An interval of 6 and longer coalescing were **rejected**, because a
handset's defaults serve its user, not the simulator.

[The note exchange in a market](market-exchange.md) later got both without those costs.

## Option 3: cheaper steps

**Chosen.** An ordinary profile misleads here, because 400 cheap steps in one batch weigh more than
one expensive step alone. I kept only the samples within each batch's slowest step, and weighted those
of a batch wider than 16 threads by 1/16. Key agreement for sessions was 1.7% of all CPU time and 7.9% of
the path; planning a round was under 1% and 8.2%. [The speed of `simulate`](simulation-speed.md) lists
what each fix gained.
