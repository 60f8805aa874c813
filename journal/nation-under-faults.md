# Ten days of `nation` under faults

## The question for a cluster

Does the brief's scale work: 100,000 devices for ten days on 1,000 one-core machines, under faults? [Thirty such machines](one-core-machines.md)
show one district, and [128 larger ones](where-time-goes.md) the whole nation without faults. Neither shows 1,000 launchers agreeing on a
placement, nor how far the slowest of 33 districts falls behind when each round trip of a market depends on eight shared cores.
I expect about 1,750 s: 970 for a typical district, half as much again for the slowest, and the rest for faults, start-up and the check.

**At most 500 machines were available, so 1,000 remain untried with this release.** The run used 500 virtual machines of two cores and 8 GiB, 2 ms apart.

## The run

One run at `f0d39c45`, with contacts alone. It has the devices and notes of the fault-free run.

```sh
vikela scenario generate nation --seed 31 --days 10 --warmup-days 2 --facilities none \
  --between-districts-percent 0 --recipe-only --output nation
vikela replay nation --output run --seed 31 --file-scale 1024 --devices-per-process 1000 \
  --failure-timeout 60 --set crowd.coalescing_s=2 --hosts hosts --host-index $I
vikela machines collected; vikela check collected; vikela report collected --output report
```

| second | fault, each on machines that had been in the first half of a market shortly before |
| --- | --- |
| 256 | Power loss on two machines, which dropped their unsynced writes |
| 260 | One machine paused for 40 s, and two partitioned from the others for 64 s |
| 551 | Power loss on one machine |
| 553 to 609 | One machine replaced with an empty disk |

The last two machines were chosen among those that were ahead, which favours the wall time. The failure timeout was raised, because a restart needs about a minute to load this scenario.

All 500 launchers exited with 0. `check` took 40 s, and found **no violation, no lost title and no exhausted radio** among 6,953,874 notes. Its verdict is `INCOMPLETE`: the
replaced machine's 220 devices lost their earlier history, and 3,740 events that depend on it were not judged. Senders refused or lost 7,872 rows, which count as undelivered.

| | this run | no faults, at `47cc02cf` |
| --- | --- | --- |
| Urgent notes shown in 24 h, over the oracle's | **0.913** | 0.918 |
| Unmet file requests | 60% | 55% |
| A session's control bytes, p99 | 79 kB | 377 kB |
| Wall time; core-seconds used | 1,317 s on 1,000 cores; 296,231 | 2,000 s on 512; 457,506 |

The two differ in more than faults: the earlier code had no districts, another store and half the coalescing interval. Requests live only four days here; no control explains the rise.

## The table

| | half | 90% | last, or 99% of notes | limit |
| --- | --- | --- | --- | --- |
| **Seconds until machines had** | | | | |
| started | 78 | 91 | 652, the replaced one | |
| replayed day 2 | 202 | 241 | 652, likewise | |
| replayed day 6, after four market days | 837 | 927 | 963 | |
| replayed day 9, after three days with no market | 1,003 | 1,063 | 1,114 | |
| replayed day 10, with a market | 1,167 | 1,233 | 1,280 | |
| checked their histories | 1,284 | 1,296 | **1,317** | **47** |
| **313,748 scored urgent notes: hours until** | | | | |
| shown | 23.1 | 48.5 | never | 22.3; 45.4; 70.4 |
| the receipt was back | 44.8 | 79.4 | never | 42.5; 72.4; 133 |

The limits are [counted as before](where-time-goes.md#the-table): the oracle for a note, and the modelled chain of encounters for the replay, which took 28 times that.
The core-seconds that it used would take 296 s with no waiting.

| Core time until 90% had replayed | share |
| --- | --- |
| Computing: devices; radio model, collector, compiler and the rest | 6.4%; 8.2% |
| Sending | 6.6% |
| Disk: the stores' code; waiting for syncs | 3.3%; 8.2% |
| Waiting for a market's round trips | 35.8% |
| Waiting for another machine | 9.7% |
| Waiting for other contacts, and for no recorded cause | 6.3% and 8.1% |
| Taken by the hypervisor | 7.4% |

A machine peaked at 3.7 GB of memory and 3.1 GB of disk. Twenty-eight were under half as fast as the median at start-up, and got no villages.

## Why the last were last

The tail is 47 s. Four of the last five machines were slow: each sync cost them 1.15 to 1.68 times the median's processor time, and the hypervisor took 8 to 26% of their cores.
The fifth waited for its market. Only one of the five had measured slow at start-up.

## What stands in the way

**Machines wait two thirds of the time, mostly in markets.** A day with a market took the median machine 140 to 185 s, and one without 38 to 66 s.
[Nothing that I tried](market-on-one-core.md) shortened a market by more than a fifth. The target of 1,200 s is missed by 117 s, on twice its 512 cores.

## Wrong guess

I assumed that a machine's villages belong to one district. Placement by size scatters them over the nation, so a market has a machine for each of its villages,
and a slow or failed machine delays up to three districts. It also spreads a day's markets over more cores. No run compares that with consecutive villages at this size.
