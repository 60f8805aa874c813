# A market's round trips on one core

## The question for a cluster

Markets are over half of [a district's replay on one-core machines](one-core-machines.md), and a step takes four times its processor time there.
Is that the compiler, the collector, other devices' steps or the second process on the core? A shared machine cannot say, as its own load hides
milliseconds. One market spans eight machines, so two groups of eight compare two variants at a time.

## Options

`nation --seed 100 --villages 10 --days 3 --warmup-days 0 --facilities none` at `d9e18b39`: 757 devices and one market, on two groups of eight
virtual machines. Each figure is one run, in seconds. The hypervisor took up to 42 s from one machine in a market, and that varied from run to run,
so differences under a fifth are noise.

| variant | group | `crowd.coalescing_s` | 2.4 days of villages | market | whole run |
| --- | --- | --- | --- | --- | --- |
| As it was | a | 1 | 89 | 132 | 253 |
| Longer interval | a | 4 | 107 | 104 | 250 |
| That, with huge pages and earlier compilation | a | 4 | 135 | 110 | 287 |
| The host inside its replayer (`08ec9777`) | a | 2 | 111 | 114 | 268 |
| JDK 25 | a | 2 | 133 | 117 | 287 |
| Longer interval, on seven machines | b | 2 | 138 | 89 | 271 |
| Only the quick compiler | b | 2 | 179 | 206 | 471 |
| Compiler threads at the lowest priority | b | 1 | 338 | 153 | 536 |
| The host inside its replayer, on JDK 25 | b | 2 | 139 | 120 | 312 |

The villages' column ends when the last machine reaches the market, and omits about 12 s of start-up.

With the host inside its replayer, the market's 3,477 large batches took 89 s, or 26 ms each. A host answered its share in 3 to 12 ms on average,
and the arbiter computed for 5 ms between two. The machine with the most steal was the slowest host.

| `crowd.coalescing_s`, in `simulate` | 0.5 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| Requested files completed at the market, GB | 13.3 | 13.3 | 13.3 | 13.3 | 12.5 |
| Of its 19 urgent notes, shown within 120 s | 19 | 19 | 19 | 18 | 15 |

## Decision

The setting may now be 2, and its default stays. Nothing else gained, so nothing else was kept.

## What stands in the way

Each batch waits for the slowest of eight shared cores, and then for the arbiter. Fewer batches keep the steps, so a quarter of them saved only a fifth
of the time. The next gain needs a market's devices to advance independently, which [the shared channel forbids](market-critical-path.md).

## Wrong guesses

- Sockets and the codec were a fifth of a machine's processor time, so I expected an embedded host to save that. The eight machines used 452 core-seconds
  before the market, against 463: waking a thread for each step costs what the socket did.
- Machines are idle for most of a market, so compiling at a low priority looked free. They are busy before it, and the code stayed uncompiled.
