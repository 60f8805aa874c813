# Seven days of `district` on eight machines

## The question for a cluster

At `8622837a` this run took 1,467 s on eight machines of four cores, with 73% of the cores idle. The target is 490 s. The replayer has been
redesigned since. Launchers on one machine share a disk and have no network latency, so only eight machines can say how long it takes now, and what it waits for.

```sh
vikela scenario generate district --seed 35 --days 7 --warmup-days 3 --routine-ttl-days 3 --output d7
vikela replay d7 --output run --file-scale 1024 --hosts hosts --host-index $I
vikela machines collected; vikela check collected; vikela report collected --output report
```

The machines are virtual, with four AMD EPYC cores, 16 GiB and their own disk each. Their network is a tunnel: a round trip of one byte took 1.0 to 1.6 ms at best,
and 1.6 to 3.0 ms in the median. Between one pair it was later 7 ms.

## The table before

One run at `b73d93cb`. Two profilers ran for 15 s of its first market. `check` found no violation, and the commit digest equals that of `simulate`.

| Seconds until machines had | half | 90% | last | limit |
| --- | --- | --- | --- | --- |
| started | 9 | 9 | 9 | |
| replayed day 2 | 68 | 72 | 72 | |
| replayed day 3, with the first market | 219 | 230 | 230 | |
| replayed day 4, with the second | 368 | 378 | 378 | |
| replayed day 5, with the third | 482 | 492 | 492 | |
| replayed day 6, with the fourth | 606 | 612 | 612 | |
| replayed day 7 | 614 | 616 | 616 | |
| checked their histories | 618 | 618 | **618** | **104** |

**The limit is the network's.** A market lasts two hours, its devices step every 500 ms, and each step may depend on all the previous ones. The four markets follow
one another, as each has visitors who were at the previous one, or met somebody who was. That makes 57,600 dependent round trips, and in a traced market on these machines the fastest 5% took 1.8 ms.
The run's 4,078 core-seconds would take 127 s on these 32 cores, and the 795 of `simulate` 25 s.

| Core time until 90% had replayed | share |
| --- | --- |
| Computing: devices; radio model, collector, compiler and the rest | 6.4%; 5.0% |
| Sending: 45 GB within machines, and 3 GB between them | 5.2% |
| Disk: the stores' code; waiting for 2.8 million syncs, which wrote 89 GB | 3.8%; 6.8% |
| Waiting for a market's round trips | 42.4% |
| Waiting for another machine | 16.6% |
| Waiting for other contacts, and for no recorded cause | 1.4% and 9.3% |
| Taken by the hypervisor | 3.2% |

**Why the last were last.** There is no tail: all wait for the last market, and end within 2 s. The markets took 147, 144, 102 and 113 s, or 82% of the run,
and no machine was more than 30% busy in the first. Its arbiter was the machine of one visitor, who happened to stay longest, so nearly every step crossed the network.

## A market's round trip

Timers in the replayers and hosts divide the mean period of the large batches, in ms. Each column is one market on another set of machines, with the new arbiter.

| | a quiet network | a usual one | a usual one, with a slow arbiter |
| --- | --- | --- | --- |
| The network alone, for the slowest of the three or four other machines | 2.1 | 4.3 | 4.4 |
| What sending, those machines' steps and their syncs add | 1.4 | 2.0 | 2.2 |
| The radio model, until the next batch | 0.5 to 0.8 | 0.9 | 0.9 |
| The whole market, s | 62 | 104 | 111 |

"The network" includes waking the reader and the codec at both ends. The first two columns are three days of seed 35, and the third is this run's first market.

## Changes

Two sets of machines differ by more than any of these changes, and so do two minutes on one set. Most variants therefore took turns within one market, every 50 virtual
seconds. A variant then has 1,400 to 2,100 batches, and I take differences under 0.2 ms for noise.

| change | by itself | kept |
| --- | --- | --- |
| The scans of a batch are resolved on four cores, whose helpers sleep between batches | The period fell from 4.24 to 3.92 ms. With the slow arbiter, the radio model fell from 1.03 to about 0.87 ms, and the period did not change. | Yes |
| Requests to other machines leave before the local ones, and a reply no longer holds the peers' executor | 7.87 to 7.53 ms | Yes |
| A request's events are encoded in one loop | Encoding and decoding a batch of 17 fell from 69-72 to 41 µs, in three alternating runs of the codec alone. Nothing in the period. | Yes |
| The machine whose devices stay longest in sum arbitrates | The first market's machines sent 0.66 GB for 1.18. **No gain in time was shown:** it took 98 s for 92, in one run each, while the hypervisor took 73 s from that machine for 21. | Yes, for the traffic |
| The host's reader runs a crowd's steps itself, which saves waking a worker | 4.24 and 4.23 ms | No |
| Renewed leases are synced ahead of the step that needs them | A machine waited for such a sync in 1% of the batches for 2 to 3%. Nothing in the period. | No |
| Steps with frames go ahead in a message of their own | 7.53 and 7.53 ms | No |
| Busy loops at idle priority keep every core awake; they ran for 3 s of every 6 | 7.30 ms for 7.01 | No |

The first change also gives a polling replayer's loop threads to the radio model, which had run on one. That did not shorten the first market on 32 cores: 18 s before and after.

## Times

"Now" is `cc0922d7` with the four kept changes. The runs are in their order; the first three had one set of machines, and the last three another.

| this run, on eight machines | 1 | 2 | 3 |
| --- | --- | --- | --- |
| `8622837a`, which **did not finish**: when it was stopped; the machines' mean virtual hours then, of 168 | 490 s; 85 to 127 | 490 s; 62 to 127 | 245 s; 55 to 85 |
| Now | **572 s** | **428 s** | **470 s** |

**Two runs of three meet the 490 s, and the goal of 120 s is missed.** All three passed `check`. Their commit digests, and the five CSV files that `report` writes from reductions, equal those of `simulate`.
The 618 s from before is one run on a third set of machines, so the difference from it is not all the changes'.

On one idle machine with 32 cores, alternately, with `--seed 35 --warmup-days 0 --routine-ttl-days 3`:

| `district` | `8622837a` | now |
| --- | --- | --- |
| `--villages 4 --devices 300 --days 1 --market-size 0` | 58.3, 57.7, 57.6 s | 11.2, 11.6, 11.1 s |
| `--villages 10 --devices 750 --days 3`, with one market | Stopped at 330 s, three times | 63, 57, 54 s |

That gain is from [the leases](checkpoint-leases.md) and the other earlier changes, rather than from those above. The seven days were at hour 132 when they were stopped there at 260 s,
with and without those above. A quarter of the cores then waited for the one disk.

## The table afterwards

The run of 470 s, which is the median.

| Seconds until machines had | half | 90% | last | limit |
| --- | --- | --- | --- | --- |
| started | 18 | 18 | 18 | |
| replayed day 2 | 66 | 72 | 72 | |
| replayed day 3, with the first market | 146 | 158 | 158 | |
| replayed day 4, with the second | 252 | 260 | 260 | |
| replayed day 5, with the third | 368 | 378 | 378 | |
| replayed day 6, with the fourth | 456 | 460 | 460 | |
| replayed day 7 | 464 | 467 | 467 | |
| checked their histories | 469 | 470 | **470** | **104** |

| Core time until 90% had replayed | share |
| --- | --- |
| Computing: devices; radio model, collector, compiler and the rest | 8.2%; 6.7% |
| Sending: 2.6 GB of it between machines | 6.9% |
| Disk: the stores' code; waiting for syncs | 5.0%; 8.1% |
| Waiting for a market's round trips | 38.7% |
| Waiting for another machine | 13.6% |
| Waiting for other contacts, and for no recorded cause | 1.9% and 8.8% |
| Taken by the hypervisor | 2.1% |

There is still no tail. The markets took about 75, 90, 100 and 75 s. In the run of 572 s the third took 132 s: its two main machines needed 1.64 and 1.18 times
the median's processor time for each sync, and the hypervisor took 5 and 7% of their cores.

## What stands in the way

**57,600 dependent round trips over the network.** Its share of each was 2.1 to 4.4 ms, which makes 121 to 253 s with no computing and no disk. Even the quiet network
therefore rules out 120 s. Everything outside the markets takes another 110 to 165 s, of which the first two days are bound by the processors.

These would remove round trips or shorten them. None was built, and the gains are estimates.

| option | why not |
| --- | --- |
| A market's devices move to one machine | A device's heap cannot be moved, and a reboot changes the results. One market took 47 s on four local cores. |
| Devices are placed by their market | 84 devices attend two markets, and 20 remote devices have a step in seven batches of eight. Half of the villages' contacts would become remote. |
| Every machine runs the radio model and sends its replies to all | It saves one direction, or about 1 ms, but sends five times the messages. A lost connection would let the copies diverge. |
| A reply leaves before its sync | A frame would leave its device before it is durable. A separate confirmation would hide only the radio model's 0.5 ms. |
| A longer `crowd.coalescing_s` | It changes the results. |

## Wrong guesses

- The first market took 147 s under a visitor's machine, and a like one 104 s after the arbiter had moved, so I credited the move. On one set of machines the old choice was no slower.
- Waking an idle core looked like most of the network's delay, because busy loops shortened the round trips of one slow pair. In a market they gained nothing.
