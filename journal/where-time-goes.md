# Where the time goes

The main job has two clocks. A referral takes hours of a village's time, and its limit is the oracle. A replay of the whole
programme takes minutes of a cluster's time, and its limit is the cluster's processors.

## The question for a cluster

One machine cannot hold ten days of `nation`: 100,000 devices need about 1.6 TB of disk. No such run has finished, so nobody knows
whether its machines compute, wait for a slow one, or wait for a market's round trips. Each has a different cure, and the
earlier account came from a model. The smallest cluster whose disks hold it is about 128 machines. With four cores each it has
the 512 cores of the target of 20 minutes.

## The table

One run at `47cc02cf`, with contacts alone and no faults, on 128 virtual machines of four AMD EPYC cores and 16 GiB, 2 ms apart.
Their cores' speeds at start-up ranged from 0.38 to 1.24 of the median. That is the full number of devices, but not the 1,000
machines of the brief. Files are at 1/1024, and `crowd.coalescing_s` is twice its default, as in [the unfinished run](cluster-scaling.md).

```sh
vikela scenario generate nation --seed 31 --days 10 --warmup-days 2 --recipe-only --output nation
vikela replay nation --output run --seed 31 --file-scale 1024 --devices-per-process 1000 \
  --set crowd.coalescing_s=1 --hosts hosts --host-index $I
vikela machines collected; vikela check collected; vikela report collected --output report
```

It saved 6,961,746 notes and had 5,018,924 sessions. All 128 machines reported: no violation and no lost title.

| | half | 90% | last, or 99% of notes | limit |
| --- | --- | --- | --- | --- |
| **The replay: seconds until machines had** | | | | |
| started | 34 | 42 | 50 | |
| replayed day 2 | 179 | 206 | 235 | |
| replayed day 6, after four market days | 1,156 | 1,292 | 1,459 | |
| replayed day 9, after three days with no market | 1,502 | 1,635 | 1,789 | |
| replayed day 10, with a market | 1,694 | 1,821 | 1,977 | |
| checked their histories | 1,817 | 1,909 | **2,000** | **47** |
| **Its 313,748 scored urgent notes: hours until** | | | | |
| shown | 23.1 | 48.2 | never | 22.3; 45.4; 70.4 |
| the receipt was back | 44.5 | 78.8 | never | 42.5; 72.4; 133 |
| **`district`'s 23,177, seed 100, simulated at `41bbcd86`: hours until** | | | | |
| another device had it | 1.6 | 15.6 | 23.5 | |
| a device of another village, or the destination, had it | 18.3 | 26.9 | 49.1 | |
| the destination had it | 22.2 | 45.0 | never | |
| shown | 22.2 | 45.1 | never | 21.5; 41.4; 67.2 |

A note's limit is the oracle. "Never" means that over 1% expired, at 72 h. A run on several machines has no phases for each note,
so those come from one district's `urgent_note_phases.csv`.

The replay's limit is counted, not measured. A session needs 0.9 ms of cryptography and a note about 0.3 ms, which makes 6,600
core-seconds, or 13 s on 512 cores. The longest chain of encounters is longer: 47 s in a model with unlimited cores, nearly all of it
five markets. So the run took **43 times its limit**. The 457,506 core-seconds that it really used would take 894 s with no waiting.

| Core time until 90% had replayed | share |
| --- | --- |
| Computing: devices' code | 24.4% |
| Computing: radio model, collector, compiler and the rest | 7.3% |
| Sending: sockets and codec, for 20 GB within a machine and 0.9 GB out of it | 7.1% |
| Disk: the stores' code, and waiting for 176 million syncs | 10.8% and 7.5% |
| Waiting for a market's round trips | 18.8% |
| Waiting for another machine | 11.7% |
| Waiting for other contacts' round trips, and for no recorded cause | 4.0% and 5.9% |
| Taken by the hypervisor | 2.5% |

| A district's urgent notes: share of their hours, cut at 72 | first 90% | last 10% |
| --- | --- | --- |
| On the sender alone | 21% | 16% |
| Copied, but only within its village | 56% | 42% |
| On the way | 23% | 42% |
| Waiting for a predecessor | 0.4% | 0.7% |
| The oracle needs, of all those hours | 95% | 81% |

## Why the last were last

**Machines.** The tail is short: 156 s from 90% to the last replay. The last four were one district's. Machine 46 made as many syncs as
its neighbours and stored as much, but every kind of work took it 1.7 times their processor time: a slower machine, although it was
1.11 times the median at start-up. The other three waited for it in their market. Most waiting was for it, for machine 7, and for
machine 0, which holds the national hospital that every district's ambulance visits.

**Notes.** Of the district's 9,529 late notes, 8,290 had no route in time. The rest had a carrier with no spare copy (508), one that
declined (374), two devices that opened no link (199), a late predecessor (75), or a contact that was missed or too short (83).

## What follows

- **Referrals are within 1.06 of their limit, and the limit is the problem.** Three quarters of the time passes before any copy leaves
  the village. Faster devices cannot shorten that; other links, and people who walk to them, can.
- **Machines were busy half of the time, so each needs less to do.** In a market, 55% of a device host's Java samples were in the
  catalog (one host, 90 s, 2,924 samples): every device imports all 33 districts' listings. A device's control bytes have a
  p99 of 377 kB a session, against 43 kB in one district. Scoping the catalog by district removes that work.
  Half of those samples sorted a title's 33 listings at each insertion. A binary search cut one insertion from 7.9-8.6 µs to
  0.8-1.1 µs of thread time (three alternating runs of that method alone), with an equal `commit_digest`. Two days of a thinned
  `nation` with no markets showed no gain in CPU time (511 and 523 s, on a busy machine), and the cluster run was not repeated.
- **Markets set the pace.** A day with a market took the median machine 138 to 333 s, and one without 65 to 148 s. Its devices step in
  lockstep on four machines, so each round trip waits for the slowest of them.
- **Slow machines mattered less than the model said,** and measuring them at start-up would have missed the one that did.
- 55% of the scored file requests went unmet. They live four days here and seven in `district`, where 10% do; no control separates that from scale.

[A district on one-core machines](one-core-machines.md) has the same table for the brief's shape of cluster, after the catalog was scoped, and
[the run under faults](nation-under-faults.md) for the whole nation.

## Wrong guesses

- Two machines run alone to day 3.5 projected 15 to 25 minutes and 2,500 to 3,000 core-seconds each. They lacked the other districts'
  catalog, and the run took 33 minutes and 3,570 core-seconds each.
- The model blamed stragglers for most of the wall time. One machine took 1.65 times the median CPU time for each sync and the next 1.23, and the run still missed its 20 minutes.
