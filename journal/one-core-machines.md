# A district on machines of one core

## The question for a cluster

The brief's 1,000 machines have one core and 100 devices each, so a market of 400 spans about eight of them, and its round trips compete
with everything else on that core. Launchers on one machine share a disk and have no network latency, so they cannot say what such a round trip costs,
nor whether the new store survives real power losses. One district of `nation` on 30 such machines has the same shape at 3% of the cost.

## The table

One run at `f667b08f`, on 30 virtual machines of one core and 4 GiB, 2 ms apart. It had four power losses, a pause of 12 s, a partition of
five machines for 25 s, and one machine replaced with an empty disk. The district has a facility of three phones in each clinic.

```sh
vikela scenario generate nation --seed 100 --villages 40 --days 10 --warmup-days 2 --recipe-only --output d40
vikela replay d40 --output run --seed 100 --file-scale 1024 --devices-per-process 1000 \
  --set crowd.coalescing_s=1 --hosts hosts --host-index $I
```

All 30 machines reported, with no violation and no lost title. The verdict is `INCOMPLETE`, since the replaced machine's earlier history
is gone. Its 4,084 lost rows count as refused, so the 24 h ratio of 0.88 is too low. A fault-free `simulate` has 0.91.

| Seconds until machines had | half | 90% | last | limit |
| --- | --- | --- | --- | --- |
| replayed day 6, after four markets | 1,056 | 1,064 | 1,078 | |
| replayed day 9, after three days with none | 1,246 | 1,265 | 1,281 | |
| replayed day 10, with a market | 1,452 | 1,469 | 1,484 | |
| checked their histories | 1,478 | 1,491 | **1,494** | **47** |

The limit is the modelled chain of encounters of [the full-size run](where-time-goes.md). The 9,943 core-seconds that this run used would take 331 s with no waiting.

| Core time until 90% had replayed | share |
| --- | --- |
| Computing: devices; radio model, collector, compiler and the rest | 8.0%; 7.0% |
| Sending | 5.2% |
| Disk: the stores' code; waiting for syncs | 2.9%; 3.2% |
| Waiting for a market's round trips | 24.5% |
| Waiting for another machine | 31.4% |
| Waiting for other contacts, and for no recorded cause | 8.2% and 5.2% |
| Taken by the hypervisor | 4.3% |

There is no tail: all end within 16 s of the median, because the last market holds them. **Machines wait three quarters of the time.** A day with a market
takes 176 to 244 s, and one without 20 to 106 s. While one market runs, the other 22 machines get about a day ahead and then wait for its couriers.

## What a market's round trip costs

Two runs of four days without faults, at `f0453b66` with timers in the replayer and the hosts. One run each; the first market is the same 10,619 batches in both.

| | consecutive villages | villages by size |
| --- | --- | --- |
| Devices on the fullest machine | 172 | 135 |
| The market's steps on its busiest machine | 111,000 | at most 100,000 |
| A batch of over 60 steps: radio model; encoding and sending; waiting | 1.8; 2.1; 21.0 ms | 1.6; 1.0; 15.0 ms |
| 3,400 batches of at most ten steps, nearly all early in the market | 18 s | 15 s |
| All the market's batches | 188 s | 138 s |

The second market of the later run took 184 s, so a single figure is uncertain by a third. Placing villages by size was kept: it cannot cost messages where
a machine has one or two villages. It did not shorten the two days before the market, about 150 s in both.

## What stands in the way

- **The slowest of eight hosts sets each round trip.** A host's share of a batch took 5 to 9 ms on average, and the arbiter waited 15 to 21. A step takes 0.3 to 0.5 ms
  of wall time there, against 0.09 ms of CPU in `simulate`, and a sync 2 to 4 ms. A machine sees its first market with that code still uncompiled.
- **Longer windows would gain less than the model's 1.6 times.** Doubling the interval halves the large batches but keeps their steps and commits. From the figures above I estimate
  120 s for 165. It would also slow urgent notes in a market, so it was not built.
- **Between markets the clinics set the pace.** Three phones in one room are one endless encounter, and each visitor has a session with each. Their machines used 200 to 270 core-seconds
  in four days, and the others 100 to 195. A profile of such a catchment is flat: no part but identity (17%) and the exchange (15%) has a tenth.
- **[Tried later](market-on-one-core.md), with no gain:** a low priority for compiler threads, and devices that run inside the replayer.

So 1,000 such machines should need more than these 25 minutes, against a target of 20.

## Wrong guess

I expected the scoped catalog to end the markets' dominance. That removed work, and these machines lack no time for work: they wait.
