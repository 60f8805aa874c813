# Placing villages by speed

## Problem

Every machine got equally many devices, so a slow one set the pace of its district, and through the national hospital that of all.

## Options

| option | verdict |
| --- | --- |
| Weights in the hosts file | Not built: the operator would have to measure. |
| Weights from a measurement at start-up | Chosen |
| Moving villages during the run | Not built. It is the only cure for a machine that slows down later. |

Each launcher runs a loop on all cores for 2 s and reports to machine 0, which decides. A machine with 0.8 of the median speed counts as
full, and a faster one gets no more, because memory follows the cores. One under half gets no villages, since each round trip of a market
would wait for it; at most one machine in eight is left out. A replaced machine learns the weights from any replayer's hello. Machine 0
decides only when a majority has none, so its own replacement cannot decide again. Paced runs, and those with under 20 devices a replayer, skip all this.

**Cost.** A new run needs machine 0 and a majority, and starts 2 s or more later. A late machine delays it by 30 s more.

## Result

Thirty launchers on one core each of an idle 32-core machine, with one disk. One is stopped for 20 ms of every 30. One run each.

```sh
vikela scenario generate nation --seed 31 --villages 180 --devices 3000 --days 3 --warmup-days 0 \
  --market-size 100 --titles 10 --recipe-only -o small
benchmarks/slow_machine.py ./vikela small run --slowdown 3
```

| placement | slow machine | wall |
| --- | --- | --- |
| By speed | None | 147 s |
| By speed | One, which got no villages | 152 s, or 1.03 times |
| Equal, and without the [transport's changes](replay-transport.md) | One | 243 s, or 1.65 times |

## The wrong guess

This cures only a machine that is slow from the start. In [the full-size run](where-time-goes.md), an earlier calibration of 0.2 s on one
core had a correlation of 0.13 with the speed of each machine's syncs over the run. The one machine that was 1.65 times slower had measured 1.11
of the median, and the one that measured 0.38 was only 1.22 times slower. Placement by speed would not have shortened that run.
