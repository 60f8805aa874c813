# Scheduling uplinks in the simulator and the cluster

## The problem

The engine has no global clock: a device runs alone between encounters, and encounters of different hours run at the
same time. A hub connects every covered device at every instant. The target was that `simulate` with `--signal`
takes at most 1.5 times as long as its control, with the contract's timing and equal results on any number of threads.

**The target is met on one of four measured cases.**

| First three days, `add_links.py --seed 7` | Threads | Control | Signal | Ratio | Ratio of CPU time |
| --- | --- | --- | --- | --- | --- |
| `generate.py ward` | 4 | 39.0 s | 44.4 s | 1.14 | 1.10 |
| | 32 | 17.6 s | 31.3 s | 1.78 | 0.97 |
| `generate_field.py ward --seed 101` | 4 | 21.1 s | 47.4 s | 2.25 | 1.26 |
| | 32 | 17.9 s | 33.4 s | 1.87 | 0.83 |

These are single runs of `59223c7b` on an idle 32-core machine, at file scale 256. Its parent gave 1.20, 1.77, 2.08 and
2.17. CPU time includes spinning. `district` was not measured.

## Options

| Option | Outcome |
| --- | --- |
| Coverage as a contact with the hub | Not built. Sites in coverage make one encounter of the whole run, on one replayer, with a lookahead of 20 ms. |
| An encounter only while an end has something to send | Not built. An idle device can run on only if it knows that the hub will send nothing, and the hub knows that only once every covered device has run. |
| Optimistic execution | Not built. A device's heap and a real disk cannot be rolled back. |
| Every covered encounter on the hub's replayer | Not built. It needs no new protocol, but that machine would run all covered markets, and its loss would cost contacts too. |
| **Packets between encounters, with their latency as lookahead** | Chosen; see the `uplink` package. Only an encounter with an open uplink waits. |
| The same, with paging: a sleeping modem gets packets at fixed times | No gain: 34.4 s against 33.4 s on 32 threads, and 48.7 s against 47.4 s on 4, at 2.56 s. It also departs from the contract, so it was removed; `b6310576` has it. At 0, 2.56, 10 and 30 s, the 24 h share of 405 notes was 51.9%, 48.4%, 51.9% and 49.6%. |
| An encounter that gets a grant runs first | Kept. The signal runs went from 53.6, 30.1, 56.3 and 44.3 s to 44.4, 31.3, 47.4 and 33.4 s. The controls varied by up to 22%, so the gain is not shown. |

The router is 2% of the profile's samples. A scenario without a hub has the same results as before: all 21 days of `ward`.

## Why more lookahead does not help

I expected the 0.6 s windows to be the limit. To check, I logged the cost of each batch of steps in four days of the
field ward, on a loaded machine. Encounters with an open uplink took 78 s of 172. With unlimited cores, a window takes
as long as its costliest encounter:

| Window | 0.6 s | 2.56 s | 10 s | 60 s | 1 h |
| --- | --- | --- | --- | --- | --- |
| Sum over the windows | 70 s | 65 s | 63 s | 60 s | 53 s |

The control's longest chain of encounters is 29 s. Eleven encounters of at most 50 stays, which last from one to six hours,
take 66 of the 78 s. Each runs on one thread, with about 1.3 steps a batch. The control runs those of different hours at the
same time. With a hub, the one at 58 h can change the one at 62 h, so they run in turn. No exact schedule
avoids that. What remains is to run such an encounter on several threads, which needs a longer lookahead between its own
devices and changes its results.

## In the cluster

One router, at the first hub's home, sees all bounds. With one for each hub, two idle hubs would advance each other by
0.3 s a message. Its state is rebuilt from the replayers' latest reports, so it has no checkpoint. While it is
unreachable, all hubs are.

Every wait is a round trip to it. Two days of `tiny` with two hubs, on three replayers, took 46 s against 24 s without
coverage, on a loaded machine. A run with coverage on many machines has not been tried, and that one process will limit it.

The first fault test deadlocked. A paused arbiter evicted its copy of a device, and reported a promise that was later than
the one from the device's home. The device then waited to rejoin an encounter that waited for the promise. A device now
renews its promise before it rejoins. It also has no signal in the minute before, since the interrupted encounter holds
the hubs back.
