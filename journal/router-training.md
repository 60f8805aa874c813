# Training the split on more data, and where it stops

This describes the router up to 0.3.0. [Another scorer](present-scorer.md) has replaced it.

**Problem.** [The learned split](learned-split.md) left 0.50 to 0.53 of the baseline's avoidable late
notes, against a target of 0.5. It only tied on the conference trace, and lost a hamlet's routine notes.

**Method.** Figures are the share on time of the notes that flooding delivers on time, in the model of
`training`, on scenarios that neither training nor the benchmarks use. Compare within a table.
Differences under 0.001 are noise.

## What is left to gain

Eight wards, notes to a clinic only, with the weights of 0.2.0:

| Change | Gain |
| --- | --- |
| Bound: no predecessor must arrive | 0.030 |
| Bound: only the latest predecessor must, or the latest two | 0.008, 0.004 |
| A penalty of 0.4 or 1 for a carrier that lacks a predecessor | -0.001, -0.002 |
| A bonus for holding a successor; a reserve at hubs | -0.001; 0 |
| No transfer cost | 0.001 |
| No reserve at the sender | -0.004 |

I had expected scattered predecessors to be the loss. But the first predecessor alone costs three
quarters of it, because it has 16 tokens instead of 32, and every rule that aligns notes loses.

## A stream of scenarios

The old trainer kept 27 districts in memory and fitted to the same chance trips 14 times. The new one
uses each scenario once, computes a split once for all of a village's notes to one destination, and routes
a chain's notes together, so that notes which the router cannot tell apart are moved together. The fit
runs beside the routing. Sixteen wards:

| Weights | Wards trained on | 24 h | Routine in 2 to 5 days | Workplace trace, 24 h |
| --- | --- | --- | --- | --- |
| 0.2.0 | 108 | 0.8916 | | 0.54 |
| Widened to 64 and 32, and trained further | 84 more | 0.8885 | | 0.56 |
| 0.2.0, with the estimator changes below | 108 | 0.8921 | 0.957 | 0.56 |
| New trainer, 32 and 16, the old activity signals | 320 | 0.8946 | 0.968 | 0.59 |
| 64 and 32, eight more signals | 360 | 0.8960 | 0.970 | 0.60 |
| **Shipped:** cheaper forms of those signals, more weight on hamlets and on 72 h | 960 | 0.8948 | 0.974 | 0.54 |

Nearly three times the data gained nothing; I did not separate the last row's changes. Scaling a chain's
worth by 0.5 for each late note, instead of 0.25, was 0.001 to 0.004 worse during training. A learned
reserve equals a fixed one of 1.8 on urgent notes. The shipped weights were fitted before the rules for
crowds and strangers below, and with a transfer cost of 0.15, so `training/run` gives other numbers.

| Estimator change, by itself | Late, of 4,016 on nine wards |
| --- | --- |
| Solving daily instead of every 8 hours, which also saves CPU time | -38 |
| A chance meeting with another village counts 1.2 instead of 0.6 (1 is used) | -62 |
| A habit keeps at least 0.7 of its observed rate | -38 |
| A longer prior and memory (a prior of 15 days is used) | -21 |
| A kernel of 0.45 h instead of 0.6 (0.7 is used) | +45 |

The third row fixed a bug: on a device's first days, the prior made a peer met four times less likely
than one met once. Discounting reliable routes or local chance meetings lost about 70.

## Markets

The new weights passed tokens in circles in a market, and [an extra transfer cost](market-exchange.md)
stopped that. In `simulate` at `e9ebc66`, on seven districts, they then had 59 fewer late notes a run
away from markets, and 33 more on market days, with three runs over 85 worse. Six of these are reporting
seeds, so they prompted the next change; the model chose it, on the market days of 48 other wards:

| Scores in a crowd | Late |
| --- | --- |
| The network, with a transfer cost of 0.3 | 4,272 |
| With a cost of 0.18 | 4,085 |
| No network: 4 ln(reach), and 4 for a resident | 4,048 |
| **The network, plus ln(reach), 1 for a resident and 0.4 for a first token** | 3,898 |
| Twice the network, plus about the same | 3,846 |

An untuned line beat the network. Its scores in a crowd are nearly flat, probably because in training a
token that is refused now can still move in the next session; with a transfer cost it never does. The product
adds the rank by which partners are chosen, whose resident term is 1.2. On a ward with six markets, that took the
24 h ratio from 0.879 to 0.885, for 30% more note airtime in a market. The last row would use still more.

## Hamlets

Twenty hamlets, on the notes that cross the rare link, with the weights of 0.2.0:

| Change | Routine | Urgent |
| --- | --- | --- |
| None | 0.575 | 0.495 |
| No cost for age | 0.605 | 0.515 |
| And no reserve | 0.683 | 0.514 |
| **No cost for age in the destination's village, and no reserve on a long route** | 0.654 | 0.509 |

The network was not the cause; the two rules around it were. Both assumed that another chance comes soon.
In `simulate`, with interim weights on eight wards with a hamlet, 40.6% of urgent notes arrived against
the baseline's 29.3%, and 79.3% of routine ones against 75.7%. The baseline still won two wards on urgent
notes and five on routine ones.

## Strangers

The conference trace, seed 1. The weights of 0.2.0 had dropped to 0.986 in `simulate`, against the
baseline's 0.997.

| Scores | Urgent | Routine |
| --- | --- | --- |
| Spray and Wait | 0.925 | 0.804 |
| 0.2.0 | 0.978 | 0.928 |
| Three networks trained only on generated venues | 0.970 to 0.989 | 0.901 to 0.938 |
| ln(reach) | 0.990 | 0.936 |
| ln(number of peers) | 0.990 | 0.946 |
| Their sum | 0.995 | 0.954 |
| Their sum, with adverts of 600 targets | 0.994 | 0.959 |

The network that did best on my generated venues was not the best on the real one, and two terms beat them
all. So that rule takes over among strangers. Squaring reach and dividing spare tokens evenly added 0.003
for routine notes. **These choices were made on the trace that is also reported,** with other
traffic seeds (1 and 5 to 19). Venues stay in training as a second kind of mobility.

Flat hours or a shorter discount helped when every device used them, and flat hours hurt when only the mixing
ones did, since the two kinds' costs no longer compared. Adopting the mode from peers gained 0.002, and was
dropped because it would spread from a conference to a whole district. On the workplace trace ln(reach)
alone gives 0.63 against the network's 0.54, but it is one village, and I found no safe test for it.

## In the product

At `f3c8b1a`, the 24 h ratio on the three reporting districts is 0.893 / 0.899 / 0.883, from 0.891 / 0.891 /
0.881. Avoidable late notes are 0.508 / 0.455 / 0.499 of the baseline's, which the crowd changes helped too.
Builds that differ only in crowd settings move a seed's ratio by up to 0.005, so two of those three are at
the target within noise. On the reference generator the gain was 0.002, and 0.51 to 0.52 remains.

The gain cost something on mobility that training never sees: with random waypoints the 24 h share fell by
0.6 to 1.8 points, though it still leads the baseline by over 3. One hamlet's urgent ratio was 0.59 in two
builds and 0.39 in the next, with the same router. A single hamlet ranks nothing.
