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
