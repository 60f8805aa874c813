# What to cache and what to carry

## Problem

`district` scores about 4,200 requests for 600 titles (24 GB). Five villages that share a clinic
form a catchment. Over 21 days of seed 1, contacts can move 36,500 GB inside villages, 1,380 GB
between the villages of a catchment, and 28 GB through the hospital. The twelve markets can move 173
GB by unicast or 35 GB by broadcast. So nearly everything that passes between catchments passes
through a market, and space is not what binds.

Unless stated, figures are requests unmet after 7 days on seed 1, without notes, at file scale 1024. "Tail" is
the less popular half of titles. Each variant ran once; differences under about 20 requests may be noise.

## Roofline

`vikela scenario bound` gives 0 unmet on seeds 1-4. It knows every future request and gives each
group of villages the whole airtime of its links, so it is loose: the distance to it is simply our
unmet count. The title-level model below, with a central market scheduler that sees every cache but
not the future, stayed near 9-10%.

## A throwaway model

One run took 10-25 s: whole titles, real contacts, idealized markets.

| policy | markets | unmet % | tail % | TB moved |
| --- | --- | --- | --- | --- |
| Plain LFU | unicast, equal shares | 58.6 | 72.2 | 6.2 |
| Plain LFU | broadcast of requests | 33.4 | 58.6 | 6.3 |
| Utility | no files | 48.8 | 53.3 | 16.0 |
| Utility | unicast, equal shares | 30.3 | 37.5 | 22.4 |
| Utility | broadcast of what villages lack | 10.4 | 17.2 | 25.4 |
| The same with true popularity | | 10.5 | 18.5 | 26.2 |
| The same with placement by hash | | 12.9 | 17.2 | 8.8 |

- True popularity gained nothing, which saved building a global sketch.
- Counting replicas seen on peers, the first design, moved 25 TB. With six peers a day, a device
  cannot tell a title on 2% of its village from one on 20%, so everyone fetched everything new and
  evicted it again. A rank from a hash of title and device says how many copies come before one's
  own, at no cost in bytes.
- Relaying requests to other villages did not help (11.9% against 9.5%).
- Serving partial files was worse (11.4% against 9.5%).
- One unicast copy per catchment moves over twice as many new bytes as broadcast, but the copy
  takes days to reach the other villages: 14.8% against 11.9%. A mix that knew the catchments
  gained nothing over one that did not (10.0% and 10.1%). So devices do not learn regions.

## Each term by itself

`ward`, 1,004 requests, with the first weights. Transfer power is proportional to bytes moved.

| change | unmet | tail, of 154 | titles on 3 devices in 2 villages | transfer mW |
| --- | --- | --- | --- | --- |
| None | 12 | 6 | 100% | 1.06 |
| `placement_decay=0` | 7 | 4 | 100% | 1.97 |
| `minimum_gain=0.03` | 12 | 7 | 100% | 0.95 |
| `export_factor=0` | 10 | 5 | 100% | 1.05 |
| `spread_gain=0` | 9 | 5 | 97.3% | 1.09 |
| `demand_hours=24` | 12 | 6 | 100% | 0.89 |
| `demand_hours=12` | 22 | 11 | 100% | 0.69 |
| `demand_hours=24`, `relayed_demands=0` | 44 | 15 | 100% | 0.38 |
| `lru` | 23 | 10 | 98.7% | 2.09 |
| `lfu` | 31 | 15 | 96.0% | 1.83 |

The three `demand_hours` rows ran after meeting a requester of one's own village had stopped
overriding the rank. Before markets had a schedule, `ward` left 173 unmet: equal shares of unicast
moved 8 GB a market, of which 0.5 GB was new to a catchment.

## `district`

| change, cumulative | unmet, of 4,201 | tail, of 512 |
| --- | --- | --- |
| First version | 602 | 129 |
| Requests of strangers in a crowd start no downloads; neighbours' requests respect the rank | 580 | 115 |
| Markets value every request by its bytes; a higher class gets both directions of a link | 585 | 158 |
| Value by bytes only with 40 requesters; a request counts little if its village has the title | 558 | 119 |
| Broadcast only if worth 3 times the best claim | 554 | 116 |
| Only popular titles wait for late arrivals | 549 | 117 |
| Visitors keep 250 J for sending | 538 | 108 |
| A device alone in its village caches for others (hospital traffic 13 to 19 GB) | 550 | 114 |
| `export_factor` 2 to 8 | 528 | 106 |
| `demand_decay` 16 to 6, `demand_hours` 48 to 30 | 506 | 105 |
| A custodian besides the publisher (see [custody](file-custody.md)) | 524 | 107 |

No gain: broadcasting from 2 receivers up, a lower prior (tail 149), 40 relayed requests (575), six
receivers a village, and visitors dividing titles among themselves. The last came from a wrong guess
that visitors ran out of energy on the same titles; the history showed that 97% or more of the
catchments that lacked a broadcast title got it. Another wrong guess was that titles were often
broadcast twice; that happened in one market of twelve.

## Requests against control bytes

Each megabyte moved costs 17.5 control bytes, and a summary about 500. On seed 2 the median session
has 3,119 control bytes without files, and the target is 4 KB. These runs include notes.

| `demand_hours`, `minimum_gain`, `relayed_demands` | seed | unmet | tail | median control bytes | transfer mW |
| --- | --- | --- | --- | --- | --- |
| Eager: 30, 0.005, 12 (`91ca0e6`) | 1 | 485 | 113 | 4,543 | 1.68 |
| 30, 0.06, 8 | 1 | 525 | 108 | 4,223 | 1.33 |
| 12, 0.02, 12 | 1 | 581 | 111 | 3,999 | 1.07 |
| Eager (`f9ee256`) | 2 | 572 | 127 | 4,575 | 1.6 |
| Lean: 12, 0.04, 8, and 48 hours for old requests (`aeae0ac`) | 2 | 648 | 160 | 4,255 | 1.37 |
| Tuned `lru` (`aeae0ac`) | 2 | 1,110 | 287 | 4,031 | 1.36 |

The lean setting was extrapolated from the second and third rows, and the guess was wrong: keeping
old requests for 48 hours appears to bring back many of the bytes. It misses 4 KB and also gives up
the tail target. The eager setting is better for requests and costs 320 more bytes.

Files barely affect notes. On seed 2 the urgent 24 h share is 53.24% without files, 53.08% eager and
53.20% lean.

## A factorial sweep

Ten settings took one of two values at random in each of 48 runs of seed 1, of which the 32 that
finished first were read. Unmet counts ranged from 481 to 548. Mean effects, each about 6 in noise:

| change | unmet | tail |
| --- | --- | --- |
| `import_factor` 8 to 24 | -13 | -3 |
| `export_factor` 8 to 24 | -11 | -5 |
| `minimum_gain` 0.005 to 0.0005 | -8 | -6 |
| `demand_hours` 30 to 72 | -7 | +1 |
| `custody_share` 0.5 to 0.7 | -4 | 0 |
| `relayed_demands` 12 to 28; `demand_decay` 6 to 2 | 0; +1 | +2; +3 |
| `crowd.copies_per_village` 3 to 5 | +6 | +5 |
| `placement_decay` 20 to 40 | +8 | +8 |
| `demand_gain` 6 to 20 | +10 | +8 |

No setting matters much, which agrees with market airtime being the limit. The eager setting with the
first three changes (`2148c4b`) then ran on the reporting seeds, with notes:

| setting | unmet, seeds 2 / 3 / 4 | median control bytes | `market` seed 2: video whole |
| --- | --- | --- | --- |
| Lean | 714 / 668 / 792 | about 4,290 | 98.7% |
| Eager | not run to the end / 572 / 713 | about 4,620 | 0% |
| Eager with the sweep's changes | 619 / 569 / 691 | about 4,970 | 0% |

The sweep's gain of 7% on seed 1 shrank to 0-3%, so much of it was noise. Worse, in one of six markets
only a third of the usual bytes arrived and nobody got the new video. The probable cause, not traced,
is that its publisher had spent its spare energy on speculative transfers that morning. Lean passed all
six, so **lean is the default**. A reserve that prefetching cannot spend, large enough to broadcast one
title, is untried and should allow both.

## Baselines

| baseline | unmet | tail |
| --- | --- | --- |
| Plain `lru`: fills free space, no relayed requests, no replacement, ignores size | 1,618 | 296 |
| `lru` with relayed requests, replacement and ordering by size (the default) | 937 | 234 |
| `lfu` with the same, under an earlier market schedule in which `lru` had 967 and 228 | 977 | 247 |

The goal was half the better baseline's count. Against plain `lru` that is met with room to spare. Against
the tuned one the eager setting meets it for the tail and misses it overall (0.52), and the lean
setting misses both (0.56 and 0.58). The tuned one stays the default baseline.

## What remains

Of 553 expired requests in one diagnosed run, 451 were for a title that never reached the
requester's catchment (100 MB on average), 14 for one in the catchment but not the village, and 88
for one in the village. At a market, 30-65% of such open requests have no holder present. The two
central markets are out of airtime. A market completes about 1.9 GB by broadcast, with 23% parity,
and 1.7 GB by unicast. Less parity, with a second round for those who need it, is untried.

## After inventories

[crowd-inventory.md](crowd-inventory.md) halved the unmet requests, and a publisher's overdraft made eager
prefetching safe, so the defaults and baselines above are superseded. Of 319 requests that then stayed unmet,
195 had no holder at their market, 53 had one but no airtime, and 71 failed inside the village.

Seed 1 without notes; each row is the mean of two or three values of `--seed`:

| change | unmet | tail | median control bytes | TB moved in villages |
| --- | --- | --- | --- | --- |
| `e980486` | 299 | 59 | 1,760 | 9.1 |
| Two fifths of the cache fill without a minimum gain | 287 | 53 | 1,750 | 10.6 |
| Three fifths | 297 | 50 | 1,730 | 11.0 |
| Three fifths; past requesters weigh less in a crowd, and confined titles more | 280 | 50 | 1,780 | 11.4 |
| Three fifths; `export_factor=100` and `custody_share=0.65` | 284 | 49 | 1,780 | 11.2 |
| Three fifths; a cold title weighs double in a crowd | 330 | 55 | 1,690 | 10.6 |
| `36ce075`: two fifths, the fourth row's weights, `export_factor=100`, and the session history | 286 | 49 | 1,560 | 9.0 |

The session history lets a device match a request's 6-bit tag against the peers that it meets repeatedly,
and divides its rank by its rate of sessions. With it, `minimum_gain` rose from 0.025 to 0.08 and
`demand_decay` from 4.5 to 9. In the model those two alone cost 21 requests, and the history won back 18.
It was first dismissed because it gains nothing where prefetching is eager; its gain is in bytes.

These runs were made after `e980486` had been seen to miss on the reporting seeds, but only seed 1 chose
among them.

### How strong a baseline is

The new crowd schedule serves `lru` too, and took it from 937 to 725 on seed 1.

| `lru`, seed 1 | unmet | tail |
| --- | --- | --- |
| Defaults | 725 | 130 |
| `relayed_demands=8`, `demand_hours=12` | 845 | 142 |
| `relayed_demands=32` | 727 | 126 |
| `demand_hours=80` | 710 | 125 |
| `crowd.copies_per_village=6`, `crowd.min_broadcast_receivers=3` | 697 | 125 |
| `baseline_imports=1` | 517 | 103 |

"Tuned" below combines the fourth and fifth rows. The last row gives `lru` the utility policy's valuation of
claims in a crowd. It is not the default baseline, because that valuation is part of the policy under test,
but it shows that the valuation is about half of the lead over `lru`.

### Reporting seeds

`simulate district-N --seed N --file-scale 1024` with notes, on the scenarios of `benchmarks/generate-scenarios`:

| policy | commit | unmet, seeds 2 / 3 / 4 | tail |
| --- | --- | --- | --- |
| Ours | `aeae0ac` | 714 / 668 / 792 | 145 / 139 / 170 |
| Ours | `e980486` | 440 / 405 / 505 | 98 / 70 / 116 |
| Ours, before the session history | `632b6ef` | 397 / 378 / 442 | 86 / 81 / 110 |
| Ours | `36ce075` | 402 / 386 / 486 | 86 / 74 / 120 |
| Tuned `lru` | `e980486` | 866 / 818 / 989 | 154 / 137 / 198 |
| `lfu` with the same settings | `e980486` | 896 / 823 / 1,027 | 172 / 155 / 217 |
| `lru`, `baseline_imports=1` | `e980486` | 709 / 630 / 809 | 134 / 120 / 171 |

The goal of half is met overall (0.46 / 0.47 / 0.49) and missed for the tail (0.56 / 0.54 / 0.61). Against the
last row it is missed for both. Seed 1 gave about 0.4 for each, so it is an easier seed, or the tuning fitted it.
In the model, neither more uniform placement nor a value for passing titles on moved the tail.

[file-regions.md](file-regions.md) continues from here, and supersedes these defaults.
