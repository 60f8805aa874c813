# Forwarding

This entry covers the reach estimator and the linear split, when one token was set aside for the
destination. [A learned split](learned-split.md) has since replaced the linear one.

**Problem.** An urgent note has 31 tokens to place, and each of its routine predecessors has 15. The
oracle floods the whole village. The figure is the share of urgent notes shown in order within 24 h,
over the oracle's share; 0.87 is required. The first model run, with learned mean delay and tokens
split by 1/delay², gave 0.781.

**Method.** A throwaway model of `district` (reference generator, seed 1): every contact usable, no
bandwidth limit, copies deleted at delivery, one token set aside for the destination, and only urgent
notes and their predecessors. A run takes 2-15 s, against 25 CPU-minutes for `simulate`. Of 23,311
scored notes the oracle delivers about 14,700 in time; differences under 0.002 are noise. Whatever was
kept was then measured in `simulate`.

## Where the loss is

With the final estimator and a hand-set split (0.839), by what could have carried the note in time:

| Note and carrier | Oracle in time | We miss |
| --- | --- | --- |
| To another village's clinic, by the supervisor | 2,326 | 192 |
| The same, only by the courier | 1,342 | 120 |
| The same, only by a worker's chance trip | 1,662 | 1,057 |
| The same, only through a market | 691 | 310 |
| To the own village's clinic | 2,524 | 282 |
| To the own post or supervisor | 5,103 | 132 |
| To the hospital | 615 | 105 |
| From a clinic to a worker | 415 | 170 |

Chance trips cost 7 points. About 1.5 of a village's 75 workers go to the clinic on a given day, each
about once in 60 days, so two weeks of history says little about who is next. Flooding has a copy on
all 75. We need the note and every undelivered predecessor on the same one of 15.

The copy limits explain most of the rest (first fitted split):

| Urgent / routine limit | In order | Order ignored |
| --- | --- | --- |
| 16 / 16 | 0.821 | 0.839 |
| 32 / 16 (frozen) | 0.851 | 0.892 |
| 32 / 32 | 0.880 | 0.892 |
| 48 / 24 | 0.880 | 0.911 |
| 64 / 64 | 0.914 | 0.923 |

## Estimators

| Design | Ratio | Note |
| --- | --- | --- |
| Spray and Wait | 0.499 | 0.726 with order ignored: independent sprays rarely share a carrier |
| PRoPHET, better carriers only | 0.506 | 0.541 when half as good is enough |
| Spray and Focus on PRoPHET | 0.794 | Best of 11 settings. Gain 0.5 with aging 0.98 an hour gives 0.713, so slow learning matters |
| Replayed mean delay, split by 1/delay² | 0.781 | |
| + holders divide tokens again | 0.785 | |
| + contact rate in the split | 0.800 | Discounting instead of a mean: 0.792 |
| Poisson rate for each peer, discounted reach | 0.808 | Includes 0.008 from choosing carriers in markets |
| **+ an hourly histogram for each peer** | **0.835** | Kept. Kernel of 0.6 / 1 / 1.6 h: 0.838 / 0.835 / 0.832 |
| The same with eight weeks of history | 0.846 | Another trace, so only a hint: learning is not the limit |

Earlier work found no gain from the time of day. It gains here when it is kept *for each peer* and the
peer's own forecast is read at the hour of the meeting: the supervisor is worth much before 13:00 and
little after. Forecasts for all targets instead of the busiest gained nothing (0.862 against 0.861 with
the final split), so an advert has four.

## Failed ideas

| Idea | Result |
| --- | --- |
| Count replication in reach (`v + 0.3 · min · (1 - max)`) | 0.835 to 0.819. Routes share one bottleneck, so the sum inflates everyone alike |
| Value a carrier by what it adds to the known holders, with bits for "post has it" and "supervisor has it" | 0.835 to 0.829 |
| The same with true, instant knowledge and known roles, as an upper bound | 0.853 to 0.851 at best. It wins up to 100 chance trips and loses more on the courier and supervisor |
| Prefer workers who have travelled before, more as the note ages | 0.850 to 0.843-0.850 |
| A bonus for holding the successor | 0.850 to 0.815: predecessors stick and stop climbing |
| A bonus for holding the predecessor | +0.001. Notes of a stream follow the same gradient once they have met, so they already travel together |
| Stop moving old copies, to save control bytes | 14% fewer moves, but 0.851 to 0.812. With order ignored it costs only 0.004: old predecessors are the ones that block |
| The same for routine notes over 36 h only | The 72 h ratio falls from 0.985 to 0.961 |
| Hubs keep their last token | 72 h misses to the hospital nearly triple, because the clinic refuses the courier |
| Always prefer residents of the destination's village | 0.852 to 0.824. It is right in a market and wrong elsewhere, probably because a traveller hands over the last token just before arriving |

## Fitting the split

Tokens go one at a time to the higher of two linear scores. An evolution strategy (24 mirrored samples,
best 8, about 25 generations) fitted the weights on seed 1.

The first fit, of 23 weights, reached 0.854. Removing one term at a time from 0.853: carrier choice in
markets -0.016, the destination-village term -0.006, separate sender bonuses -0.003, age -0.002, the
next hours' contact rate -0.001. Interactions with age and priority gained nothing and were dropped.

Misses by class then suggested separate weights for each kind of route. A clinic wasted the tokens of a
note to a worker on its own neighbors (making it wait: +0.002, and 72 h misses of that class halved).
Markets chose supervisors over the clinic village's own residents (+0.003 to +0.008). The second fit
ran three times with `24 h + 2 × 72 h - 0.0004 × moves` as its objective. All three ended at 0.863 to
0.866 with similar weights, whose mean is in the code.

**Cold start.** In the first three days one end often knows a route and the other none, and all tokens
went to the first. Capping the difference in log reach raised that period from 0.717 to 0.765, and cost
0.001 later. The cap now grows with the device's age.

## In the product

`simulate`, the same scenario without files. Each row changes one thing.

| First fit | 24 h | 72 h | First 3 days | Median control bytes |
| --- | --- | --- | --- | --- |
| Default | 0.844 | 0.984 | 0.770 | 4,255 |
| No time of day | 0.831 | 0.985 | 0.763 | 3,887 |
| No rebalancing | 0.843 | 0.983 | 0.754 | 4,383 |
| No priority inheritance | 0.842 | 0.985 | 0.765 | 4,127 |
| `crowd=capped` | 0.836 | 0.985 | 0.761 | 5,087 |
| Holder bonus 0.2 | 0.839 | 0.984 | 0.769 | 3,967 |
| Discount of 28 h | 0.840 | 0.984 | 0.764 | 4,223 |
| Difference cap 2.8 instead of 1.4 | 0.847 | 0.984 | 0.756 | 4,415 |
| `spray-and-focus`, aging 0.999 | 0.787 | 0.976 | 0.735 | |
| `spray-and-focus`, aging 0.996 | 0.775 | 0.972 | 0.736 | 16,511 |

Priority inheritance was expected to be a main gain and is within noise. Links have time and energy for
every routine note, so the order of sending does not matter. What a predecessor lacks is tokens, and
inheritance may not add any.

The second fit gave 0.861 and 0.986, with 3,631 control bytes. Seven variations (discount, memory,
holder bonus, more carriers in a crowd) gave 0.850 to 0.859, but missed contacts varied between those
runs by as much, so they rank nothing.

## Bounded state

PRoPHET's table has an entry for each device: 6 KB an advert in a district and 200 KB in a nation. Ours
has the own village and the nearest foreign targets. Grouping far villages by index range was rejected
on paper, because nothing says that roster order follows geography. Instead a device that knows routes
to most villages advertises a default route. A hub qualifies by itself, since it holds the union of its
visitors' adverts.
