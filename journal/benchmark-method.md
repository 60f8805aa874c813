# Generating the benchmark page

## Problem

The page of 0.3.0 was typed. It mixed ten commits and 19 rows of an older release, and omitted a missed
goal. Four scripts with their own plans then measured parts of it.

## Design

One plan lists every job. Each job writes its own scenario and one result file under the commit's name, so
jobs can run on any machine in any order, and a page cannot mix commits. The verdicts are computed from
`results.csv`, before rounding; an undefined figure meets nothing.

`vikela compare` was not enough as the runner. It runs one simulation at a time, and most of the jobs are
too small to use more than a core or two. It also knows nothing of real nodes.

## The strongest baseline pair

A pair has no priority inheritance. With the default spend of 16 copies for a routine note, its urgent notes
wait behind routine ones, and that would have flattered us. Urgent 24 h ratio on seed 100, at `30b09c8`,
without files:

| Router | Listening | Routine spend | `ward` | `irregular` | Peak copies, `ward` |
| --- | --- | --- | --- | --- | --- |
| `spray-and-focus` | `periodic`, level 3 | 16 | 0.815 | 0.438 | 18.6 |
| `spray-and-focus` | `periodic`, level 4 | 16 | 0.805 | 0.453 | 18.7 |
| `spray-and-focus` | `linear`, level 4 | 16 | 0.800 | 0.448 | 18.6 |
| `spray-and-focus` | `periodic`, level 4 | 24 | 0.828 | 0.507 | 22.1 |
| **`spray-and-focus`** | `periodic`, level 4 | **48** | 0.861 | 0.590 | 30.6 |
| `prophet` | `periodic`, level 4 | 48 | 0.575 | 0.275 | 12.0 |
| Ours | Ours | 16 | 0.893 | 0.754 | 19.8 |

The spend of 48 is within the copy limit, although its mean peak is over the 24 that we hold ourselves to.
It takes our share of the pair's avoidable late notes on `ward` from 0.55 to 0.77. Neither level of
`periodic` wins on both, so the plan runs both and the page takes the better.

## Other choices

- **Power at equal delivery** is interpolated between a baseline's tunings. Taking the cheapest measured
  tuning that matches ours would credit us with the gap between two tunings. If no tuning matches, the
  divisor is the power of the one that delivers most, as if it had matched.
- **A transfer's CPU** is divided by the fastest of the three bare copies. On one virtual machine they took
  0.36, 1.07 and 1.03 s, and the two slow ones would have turned a miss into a pass.
- **A flood lives 14 days.** With an urgent note's usual three days it would end after a quarter of the
  scored period. A ward also dilutes one sender's effect, so the plan adds a sole courier.

## The first full run

Its 828 jobs at `5f9ec7b` took 20 minutes on up to 80 machines of 8 cores. Six jobs ran twice, on different
machines, and had equal commit digests.

One recipe was wrong. The flooding sender was the first note's, and on `ward` seed 33 that is the clinic, the
flood's own destination. It is now the first other sender, and that seed's two floods ran again on the same
build.

Three misses depend on choices made before the run, and we kept the choices:

| Row | As judged | Otherwise |
| --- | --- | --- |
| Remote village, worst seed (54) | 0.86 of `periodic` at level 4, which spends 17 mW | Every seed has at least 0.96 of level 3 |
| Power at equal delivery, `android-slow` | 0.851 of the baseline that delivers most | That baseline is still a point behind: 55.3% against 56.3% |
| A transfer's CPU | 4.2 times the fastest bare copy | 2.5 times their mean |
