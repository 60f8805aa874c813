# Looking for a hang behind the idle `nation` run

A [ten-day run on 500 machines](cluster-scaling.md#ten-days-of-nation-unfinished) was stopped while districts had been
idle for up to 10 minutes. **No hang showed on one machine. That run still has no verdict, and its scale is unshown.**

Each "machine" was a launcher with its own output directory and loopback ports, on 3 to 8 cores of a busy 32-core host.

```sh
vikela scenario generate nation --seed 31 --villages 120 --devices 1200 --days 10 --warmup-days 2 \
  --market-size 40 --recipe-only -o long
vikela scenario generate nation --seed 32 --villages 64 --devices 480 --days 3 --warmup-days 0 \
  --market-size 20 --titles 4 --recipe-only -o wide
vikela scenario generate district --seed 3 --villages 8 --devices 64 --days 6 --warmup-days 0 \
  --market-size 12 --titles 2 -o small
vikela replay $SCENARIO --output run/$I --hosts hosts --host-index $I --replayers $R --seed $SEED \
  --failure-timeout $TIMEOUT --file-scale 1024 --devices-per-process 1000 --set crowd.coalescing_s=1
```

A temporary script killed or paused random replayers, device hosts and whole machines, up to four at a time. A pause or a
machine's downtime lasted 0.3 to 2.2 failure timeouts. "Idle" is the longest time with no fault in progress in which no
checkpoint or history changed on any machine.

| Scenario; seeds | Build | Machines × replayers | Timeout, s | Faults | Wall time, s | Idle, s |
| --- | --- | --- | --- | --- | --- | --- |
| `long`; 31 | Before the fixes below | 20 × 1 | 20 | 47 | 1,649 | 3 |
| `small`; 1-3 | Before the fixes below | 4 × 2 | 2 | 14 each | 168-224 | 1 |
| `small`; 11-13 | With the fixes below | 4 × 2 | 2 | 52-60 | 274-375 | 1 |
| `wide`; 32 | With the fixes below | 16 × 2 | 5 | 25 | 222 | 2 |
| `wide`; 33 | With the fixes below | 16 × 3 | 5 | 72 | 285 | 1 |

Every launcher of the nine runs exited with 0, and `check` passed the merged reductions. In `long`, 28 radios fell under
5% of their budget, and one machine showed the same hour for about 3 minutes while others worked. That fits the earlier
inference, that districts waited for the slowest one, but does not prove it.

A review of the scheduler, the delegations and the transport found no cycle of waits and no lost wake-up. It found
[a long wait at the end of a run](bugs/finished-replayer-idles.md), which cannot explain idling at hour 226 of 240. The later
runs have that fix and the [checkpoint log](bugs/kill-forgets-energy.md).

**Not covered:** more than 48 replayers or 1,200 devices, markets of 400, network delay, partitions and power loss.
