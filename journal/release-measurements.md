# Measuring 0.6.0 against 0.5.0

The whole plan takes about 100 core-hours, so only its headline rows ran again. Its generated tables moved to
[`benchmarks/results.md`](../benchmarks/results.md), and [the manual's page](../docs/benchmarks.md) is written by hand, with a commit for each figure.
Three suspected regressions were examined. None led to a change of the product.

## Clinic phones that run flat

`scenario generate nation --seed 100 --villages 40 --days 10 --warmup-days 2` has eight facilities of three phones. One run each, at `--file-scale 1024`:

| | Exhausted | Ran flat | 24 h share |
| --- | --- | --- | --- |
| 0.5.0, with `--facilities together` | 0 | 22 | 54.28% |
| `d9e18b39` | 0 | 23 | 54.51% |
| The same, with the 24 phones on `mains` | 0 | 0 | 54.85% |

I expected a new fault in the members' synchronization. But no radio was exhausted, and 0.5.0 does the same. *Flat* means under 5% left at a charge.
Files may spend all but the last 4 to 6%. The report excuses a device that does so and keeps scanning, but phones that share a room probe instead.

Each phone spent 9 to 13 kJ on transfers and 4 to 7 kJ on discovery. Their sessions moved 163 GB with visitors and 25 GB among members.
With five villages, seven days, and no titles or market, none ran flat. Mains power bounds what a larger reserve could gain at about 0.3 points, which is near a seed's noise.
A margin just above 5% would only change the label, so I left the governor and the report as they were.

One waste remains: 44,647 of the members' 91,934 sessions carried no note or chunk. Avoiding them was not tried.

## Unmet requests with districts

Markets straddle the generator's borders, and every district publishes the same bytes. An unscoped catalog therefore gets a title from the neighbours' publisher too.
This is `nation --seed 100 --villages 160 --devices 1400 --titles 300 --routine-ttl-days 3 --days 12 --warmup-days 3` without notes, one run each at `d9e18b39`:

| Unmet requests | Of 992 in villages with a shared market | Of 313 in the others |
| --- | --- | --- |
| Scoped | 204 | 61 |
| No `district` column | 170 | 60 |
| No column, and each district's titles have their own content | 277 | 77 |

So scoping loses only the exchange of identical content across a border, and wins when districts publish their own. A programme avoids the loss by publishing common
videos nationally. Exchanging equal hashes between scopes needs a change of the protocol, and was not built.

## Unmet requests and markets on one district

One seed had shown 584 unmet requests against 569. Three seeds of `simulate` on that scenario spread over 41 with 0.5.0, so that was within the noise.
`04ee64f6` leaves 522 to 532. The cause of that fall was not traced.

`market --market-notes 500` on seeds 31 to 33 completed 40.05, 40.61 and 39.82 GB at `d9e18b39`, against 40.46, 40.44 and 40.63. On seeds 100 to 117,
`f1c1f651` completed 0.19 GB more than 0.5.0, with a standard error of 0.12.

## Surges and rotating duties

```sh
vikela scenario generate clinic --titles 0 --seed $SEED --output scenario
benchmarks/add_disruptions.py scenario --seed $SEED --surges --rotation-days 4
```

No router was tuned on this family. Ratios at `04ee64f6`, ours and then Spray and Focus's:

| Seed | Urgent, 24 h | Urgent, 72 h | Routine, 24 h | Routine, before expiry |
| --- | --- | --- | --- | --- |
| 31 | 0.877, 0.845 | 0.989, 0.981 | 0.791, 0.781 | 1.000, 0.999 |
| 32 | 0.857, 0.785 | **0.943, 0.960** | 0.771, 0.717 | 0.996, 0.999 |
| 33 | 0.862, 0.821 | 0.976, 0.976 | 0.770, 0.745 | 1.000, 0.999 |

Seed 32 misses the limit of 0.01 at 72 h. It was not analysed, nothing was retrained, and this is one family.

## The headline runs

Scenarios are those of [the plan](../benchmarks/plan.toml), run with `simulate --seed $SEED --file-scale 4096`. 24 h shares in percent, in the order of the seeds:

| | `district` | `field` | `irregular` |
| --- | --- | --- | --- |
| `d9e18b39` | 57.9, 59.3, 59.2 | 40.8, 38.3, 34.2, 45.7, 36.6, 39.2, 32.2, 47.1 | 42.8, 39.9, 40.6, 35.0, 39.7, 29.1, 32.1, 44.6 |
| 0.5.0 | 58.1, 59.3, 59.2 | 40.7, 38.3, 34.3, 45.9, 36.6, 39.2, 32.1, 46.8 | 42.8, 40.0, 40.9, 34.5, 39.6, 29.2, 32.3, 44.4 |
| Baseline | 54.3, 55.4, 54.8 | 37.5, 34.7, 31.4, 40.8, 32.7 | 34.3, 32.8, 31.7, 30.5, 31.1, 21.7, 26.6, 35.8 |

The baseline's last three field wards reached a time limit. Figures that were not repeated name the commit that recorded them, where their entry names none.

## Timings

`simulate` ran `scenario generate district --seed 34` alone, with `--file-scale 1024` and the seeds 1 to 3. Times include the JVM's start. `04ee64f6` takes 7% more wall time
and 9% more CPU than 0.5.0; that was not profiled. Its 24 h ratios are 0.928, 0.927 and 0.929, against 0.929, 0.925 and 0.929.

The four measurements of real nodes ran at the same time, each on eight cores of its own. Their notes are text and XML from a vocabulary of about 50 words, which favours compression.
A run's `vikela send` is the median of nine, and its transfer the median of three.

## After the fixes of receipts, custody and hubs

One run of `simulate` on `scenario generate district --seed 34` at `9f9f29e5`, with the default seed and file scale, beside other work.

| Figure | Before | After |
| --- | --- | --- |
| Urgent 24 h ratio | 0.927 | 0.928 |
| Lost titles, violations | 0 | 0 |
| Unmet requests of 4,179 | 522 to 532 over three seeds | 554 |
| Control bytes of a session, p50 | | 7,071 |

The fixes were not measured one by one. Stricter evidence of custody and the limit on unrequested downloads are the likely causes of the unmet requests.
