# A scorer that sees the present

**Problem.** Release 0.3.0 was trained on daily couriers. Where the carrier is whoever travels that day, it
showed 0.44 of the oracle's urgent notes within 24 h, and Spray and Focus did as well. Its network had 73
inputs, and ten rules around it had each been added for one scenario.

**Method.** Figures are urgent notes within 24 h over the oracle's. *Trainer* figures come from `training`,
which ignores order and the radio, on eight unseen wards of each outside generator: irregular and field
seeds 124-131, and `generate.py` ("daily") seeds 108-115. Two trainings of one design differ by about
0.003 on those means, and by 0.02 on a single ward. *Simulated* figures are single runs of `simulate`. All
seeds here are tuning seeds; docs/benchmarks.md has the reporting ones.

## Each change by itself

Simulated, irregular ward 125. The first two rows ran on 0.3.0's radio, which is about 0.01 kinder.

| Router | Limits | 24 h | 72 h | Routine 24 h | Mean peak copies |
| --- | --- | --- | --- | --- | --- |
| 0.3.0's weights | 32 and 16 | 0.488 | 0.801 | 0.446 | 16.0 |
| 0.3.0's weights | 48, spending 16 | 0.702 | 0.928 | 0.557 | 26.0 |
| New | 32 and 16 | 0.562 | 0.849 | 0.529 | 15.9 |
| **New** | **48, spending 16** | 0.751 | 0.941 | 0.630 | 25.6 |
| New | 48, no reserve | 0.742 | 0.939 | 0.747 | 31.7 |
| New, 60% of trips declared | 48, spending 16 | 0.776 | 0.959 | 0.651 | 24.9 |
| New, as many declared but all false | 48, spending 16 | 0.739 | 0.946 | 0.632 | 25.5 |

**The limit gains about three times what the scorer does.** The reserve costs urgent notes nothing, and
trades 12 points of routine notes for 6 copies. The false trips are the real ones, three days late.

## What the scorer needs

Trainer, 40 scenarios each. The first row is the mean of four runs with small variations.

| Design | Irregular | Field | Daily |
| --- | --- | --- | --- |
| All inputs | 0.775 | 0.939 | 0.935 |
| No inputs about recent meetings | 0.738 | 0.937 | 0.934 |
| No inputs about the other device | 0.762 | 0.935 | 0.930 |
| One hidden unit, so nearly linear | 0.747 | 0.937 | 0.928 |
| No landmark reach, village rates or expected meetings | 0.776 | 0.939 | 0.934 |

The other device's inputs help because both stand in one place, and two histories say better where that
is. The last row shows that the habit inputs repeat each other. Only the rates of recent peers' villages
were removed for it, because trips and the forecast use the rest.

Each of these gained 0.002 to 0.005 on daily wards and nothing elsewhere, which is close to the noise. They
were kept:

- no inputs about the other device in a gathering;
- fewer sessions in a training gathering;
- reach 3 and 10 hours ahead;
- weighing "a usual hour" against "any hour" for each peer, with the peers' own contact rates;
- estimating more often in the first days, with less reward for mere earliness.

These gained nothing: timetable steps of 1 h; discounts of 10 or 24 h; a relay factor of 0.3 or 0.7; the
sum of the peers' reach; whether the carrier lives in the sender's village; the note's age; all of the
other device's inputs; whether recent peers were themselves away; taking a first meeting with a hub as a
habit; three policy iterations on each scenario. Shifting first tokens by 0.3, or scaling the slope by 1.4,
lost 0.002 in either direction, so training finds a local optimum.

## Training

The old trainer replayed each changed split, and took five core-hours. A split is monotone, so moving one
token leaves one surplus and one deficit, and a backward pass over one rollout values every such move at
once. Running the estimators is now most of the work. Eight rounds take five minutes on eight cores, and
repeat exactly.

A network of 64 and 32 units lost 0.010 on irregular wards with 48 scenarios. Weight decay of 0.4 instead
of 0.1 gained 0.003. The data are few in truth: one lucky trip makes thousands of examples.

`training/run --without FAMILY`, tested on three scenarios of that family, and on its outside relative.
Its gatherings have a third of the sessions of the table above, which costs about 0.006 on daily wards.

| Family | With it | Without it | Outside relative | With it | Without it |
| --- | --- | --- | --- | --- | --- |
| Irregular | 0.725 | 0.701 | Irregular wards | 0.769 | 0.720 |
| Weekly | 0.886 | 0.875 | Field wards | 0.934 | 0.930 |
| Daily | 0.942 | 0.937 | `generate.py` wards | 0.930 | 0.914 |
| Waypoint | 0.878 | 0.873 | | | |
| Venue | 0.981 | 0.970 | Conference; workplace | 0.998; 0.775 | 0.997; 0.762 |

The shipped weights also saw 24 wards of each outside generator, which gained 0.006, 0.004 and 0 on them.
They come from `training/run --rounds 12 --train-on ...`, where the list is irregular, field and
`generate.py` wards in turn, from seeds 100, 100 and 116. Twice the share of daily wards gained nothing.

## The cost of a new copy

Simulated, a shortened field ward 125, with the first weights:

| A new urgent copy must gain | 24 h | Copies made of a note |
| --- | --- | --- |
| 0.05 | 0.895 | 171 |
| 0.3 | 0.881 | 49 |

Nearly all of those copies moved in gatherings. I first blamed the low cost. The cause was that scores
depended on the partner, so that A preferred B, B preferred C and C preferred A. Without that, the cost
stays 0.05 and a note is copied 50 to 70 times.

A cost of 0.5 for routine notes lost to the baseline on waypoints (0.761 against 0.778 within 24 h) and at
the conference (0.956 against 0.982). It saved airtime only in gatherings, so the cost now grows with the
number of neighbors, and a fresh urgent note is exempt. The conference then gave 0.978.

## The baseline

Spray and Focus has the reserve and priority inheritance too. `prophet.encounter` 0.03 instead of 0.1 gave
0.533 against 0.539 on an irregular ward, 0.791 against 0.780 on a field ward, and 0.878 against 0.830 on
a clinic, so it is the default. Other values of the aging, the transitivity and the margin were no better.

## What is still missed

**`district` is 0.926 against a target of 0.935** (seed 100). Of 1,098 avoidably late notes, 888 lacked a
token at the oracle's carrier, 78 a session, 74 a predecessor and 58 were lost to the radio. Listening with
twice the power gave 0.927, and other copy costs 0.925. Weights trained on daily wards alone gained about
0.005 in the trainer. 0.3.0's weights, which saw little else, give 0.944 on two wards where these give 0.921
and 0.941; the older radio accounts for about 0.008 of that. That is the price of one router for all families.

**The workplace trace is a tie.** Means of four traffic seeds, against the baseline with
`prophet.encounter=0.1`: 0.550 and 0.553 within 24 h, 0.696 and 0.678 within 72 h, and for routine notes
0.507 and 0.496 within 24 h and 0.918 and 0.925 before expiry. One seed varies by 0.05, because all share
the same few lucky contacts.

**Mean peak copies are 24 to 25 on irregular wards,** 21 to 24 on field wards and 20 on `district`. On an
irregular ward 55% of all notes are routine ones that become urgent before their receipt returns. A copy
cost that grows by 0.35 for each day after the first saved 0.6 copies and a third of the transfers, but
lost 0.005 to 0.009 of urgent notes within 72 h and 0.02 of routine ones, so it was not kept. Releasing the
reserve gradually in old age, instead of at once, saved 0.4.

## Routine notes at the conference

Their 24 h ratio is 0.015 below Spray and Focus, where 0.01 is allowed. **I suspected the airtime cost of a
copy, and that was wrong.** These scratch builds of `TokenSplit` ran on the reporting seeds, and none was
kept. On seed 31, the first two rows were rerun and gave the benchmark's commit digests.

| Router | Seed 31 | 32 | 33 | 34 | Copies made of a note, seed 31 | Transfer power, seed 31 |
| --- | --- | --- | --- | --- | --- | --- |
| Spray and Focus | 0.980 | 0.971 | 0.976 | 0.977 | 53 | 1.87 mW |
| **Shipped** | 0.964 | 0.941 | 0.968 | 0.969 | 54 | 1.93 mW |
| `AIRTIME_COST` 0 | 0.966 | 0.928 | 0.971 | 0.967 | 73 | 2.30 mW |
| `COPY_COST` 0 too | 0.965 | | | | 87 | 2.61 mW |
| Half to any peer without a copy; only a last token is scored | 0.964 | 0.947 | 0.970 | | 71 | 2.28 mW |

Without the airtime cost, the mean is 0.958 instead of 0.961, for 35% more copies and 19% more transfer power.

**Three quarters of seed 31's gap depend on the radio.** On `ideal`, the routers give 0.984 and 0.988, so the
gap falls from 0.016 to 0.004. The lost notes are mostly to or from devices with few contacts:

| Scored routine notes, seed 31 | Count | Shown | By the baseline | Difference | On `ideal` |
| --- | --- | --- | --- | --- | --- |
| From device 1780, whose only contact lasts 40 s | 52 | 8 | 36 | -28 | +1 |
| Others, to a device with under 50 contacts before expiry | 975 | 654 | 739 | -85 | -25 |
| The rest | 8,208 | 7,968 | 7,995 | -27 | -9 |

The baseline shows 209 notes that the scorer does not, and misses 69 that it shows. Of the 209, 29 never left
their sender, 88 came from the clinic, and 98 had a predecessor that was never shown either. They did not lack
copies: their median peak is 27, and 23 under the baseline. Chance matters too. Removing the airtime cost
recovers 93 of them and loses 91 others that the baseline shows.

`ideal` changes discovery, dials and the link rate together, so which of them matters is not measured. Nor is
the reason that the baseline suffers less. The last ablation splits nearly as it does and still loses, so I
would next compare what the two routers send in a short session, and their `isCloserTo`.
