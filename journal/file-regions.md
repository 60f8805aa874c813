# Getting rare titles across several markets

## Problem

At `7f5d112`, unmet requests over tuned `lru`'s were 0.47-0.50, and 0.56-0.60 for the less popular half of
titles, the "tail". Both must be at most 0.5. [file-cache.md](file-cache.md) had tuned on one district,
which proved an easy one. Everything here was chosen on `scenario generate district` seeds 101-112, without
notes unless stated, at file scale 65536. Figures are unmet requests, then those of the tail, of about 4,200
and 520. One run varies by about 10 and 4.

The tail is the 300 titles with the fewest requests in the run. On seed 101, by where the nearest copy was
when the request was made:

| nearest copy | requests | unmet | in the tail | unmet |
| --- | --- | --- | --- | --- |
| In the village | 2,947 | 8 | 269 | 0 |
| In its clinic's five villages | 130 | 8 | 16 | 1 |
| In its market's ten villages, the *region* | 227 | 28 | 37 | 5 |
| In the next region | 515 | 85 | 130 | 17 |
| Two or three regions away | 326 | 178 | 84 | 47 |

A request lives for one market, so it can pull a title across one boundary. Moving a title one region closer
beforehand cuts the failure rate from 55% to 17%; moving it from the region into the village cuts only 12
points. But the schedule valued each village by itself, and so broadcast a few titles to 25 villages, where
the same airtime moves five times as many into a region. Of the tail's 70, 32 were under 50 MB.

## Roofline

A third throwaway model (3 s a run) has the product's gossip, energy classes and valuation, and an ideal
market. On seed 101 it gave 309 and 61 against the product's 307 and 70, and for `lru` 718 and 137 against
722 and 141. Limits, as means of four districts for the old policy and six for a first fit of the new one:

| in the model | old policy | new policy |
| --- | --- | --- |
| As it is | 326, 66 | 220, 43 |
| Every visitor carries all that its village has | 297, 58 | 183, 34 |
| Delivery inside a village takes no time | 234, 50 | 166, 35 |
| No hospital | 360, 78 | 262, 55 |
| 10% more market airtime | 296, 64 | |
| Twice the airtime | | 95, 24 |
| Eight times the airtime, and visitors carry everything | | 12, 2 |

Market airtime binds. `scenario bound` still gives 0, since it knows the future.

## What was tried

Two dozen ideas, each added alone to the old policy, moved the total by at most -21 and the tail by at most -6.
That includes valuing regions (308, 67), which is why it had been dismissed twice. It pays only with a lower
threshold for broadcasts and better delivery from the region to the requester. Antithetic evolution
strategies over 58 weights, 600 runs, found that combination, and mechanisms were then removed one at a time:

| removed from 235, 47 | result | kept |
| --- | --- | --- |
| The value of a region's first copy | 281, 55 | yes |
| Region labels; all visitors count as one region | 246, 52 | yes |
| A deadline in the news of a request, so that urgency grows between statements | 262, 50 | yes |
| More weight for the open request of a rare title | 248, 49 | yes |
| Receivers in a market that often meet the absent requester | 246, 51 | yes |
| A relay's gain in proportion to size | 245, 47 | yes |
| Extra copies in the publisher's village, for its visitors to carry | 245, 47 | yes |
| Small titles first between villages; at the hospital | 243, 49; 236, 50 | yes |
| Telling other villages only the requests for titles that the village lacks (from 238, 48) | 246, 50 | yes |
| Learning the clinics' catchments | 236, 47 | no |
| Relaying other villages' requests | 238, 48 | no |
| Keeping news of a request until its expiry | 234, 47 | no |
| More value for titles whose publisher's village is poorly covered | 244, 48 | no |
| Pooled popularity; true popularity instead | 243, 47; 239, 47 | no |
| Serving partial copies to requesters | 239, 47 | no |
| Dividing the hospital's links by value (from 220, 43) | 225, 46 | no |
| Broadcasts | 366, 53 | yes |

Failures:

- **Copies for visitors to carry.** With an oracle for what the next region lacks they gain 10 and 6. Every
  real signal, such as "not heard in a schedule", gained 2-5 in the tail and nothing overall; those that gained
  most moved a quarter more bytes.
- **Serving partial copies to every importer** raised the bytes by half and gave 354, 86.
- **Preferring hubs as receivers** gained nothing, and in its strong form lost 6, 3.
- **Cancelling news of a request that is met.** A third of all bytes moved are relays for such requests.
  Cancellations save 7% of the bytes, and discounting news by its age saves 6-10% with no message. Only the
  discount was built.
- The first search took steps that were too large, and several weights drifted by a factor of five. It also
  moved 15 TB against 9. The final fit charged one request for each 40 GB, and gives up about 40 requests for
  bytes and control bytes no higher than before.

## In the product

A crowd's hosts are the villages with a high attendance rate. Their lowest index labels the region, so
attendees agree without a message; the label costs 2 bytes in a summary and 1 in a beacon. An inventory code
now tells a forecast from an open request. The baselines state no forecast, so regions do not affect them.

| seeds 101 / 102 / 103 | unmet | tail | TB in villages | median control bytes outside markets |
| --- | --- | --- | --- | --- |
| `7f5d112` | 307 / 347 / 368 | 70 / 72 / 83 | 8.5 / 8.9 / 9.2 | 1,711 / 1,747 / 1,815 |
| Regions and deadlines, eager weights (101 only) | 242 | 40 | 10.8 | 2,058 |
| Lean weights | 227 / 294 / 288 | 42 / 59 / 42 | 9.1 / 9.2 / 9.7 | 1,884 / 1,877 / 1,943 |
| News discounted by age; a shorter answer to a summary | 242 / 304 / 306 | 44 / 59 / 50 | 8.1 / 8.4 / 8.7 | 1,720 / 1,763 / 1,791 |
| Failed unicasts are retried; a broadcast counts once for a region (102, 103) | 299 / 302 | 52 / 52 | 8.4 / 8.7 | |
| The same without regions (102) | 333 | 71 | 8.2 | |
| Tuned `lru` at `7f5d112` | 722 / 798 / 796 | 141 / 163 / 136 | 11.1 / 10.8 / 12.0 | 1,851 / 1,790 / 1,993 |

With notes, seed 101 went from 318, 73 to 245, 37, and the median session outside markets from 5,864 to 5,881
control bytes. A request takes 3 bytes in a summary, not 4, which pays for the smaller titles' fetches.

The second and third rows had a bug: claims were built before a title's popularity was known, so a video that
320 attendees requested waited behind forms, and reached 87-93% of them on `market`. With the fix it reaches
98.1-99.7% on seeds 1, 101 and 102. `CrowdTransferTest` now covers that order.

The lower broadcast threshold is shared with the baselines. On seeds 101 and 103 it took `lru` from 722, 141 and
796, 136 to 698, 160 and 781, 147: better overall and worse in the tail. It is therefore a setting, and
`crowd.min_broadcast_ratio=4.3` restores the old one.

## What notes cost

Notes share a market's airtime. On seed 1, the same file policy gave 243, 32 without notes, and 299, 36 with a router
whose tokens circled in markets and took 8% of their airtime. After `8887223` limited that, it gave 253, 35.

With 500 MB caches and every publisher wiped on day 14, seed 103 lost no title. Just before the wipe, 599 of 600
titles were on 3 devices in 2 villages. That run had the fourth row's policy.

## Reporting seeds

The defaults of `3e88469`, without notes and with `--seed 1`. [Benchmarks](../docs/benchmarks.md) has the runs with
notes, and the baselines.

| generator, seeds 2 / 3 / 4 | unmet | tail |
| --- | --- | --- |
| Java | 380 / 314 / 378 | 56 / 46 / 80 |
| Reference | 325 / 290 / 392 | 57 / 56 / 56 |

The reference seed 2 also ran with notes, the circling router and `--seed 2`, and gave 418, 74. Its workers spent
30% more energy on discovery, and the causes were not separated. A third of that increase was in 20 titles of
ranks 11 to 30; the largest losses were videos of about 180 MB that crossed their second market late.

That prompted one more sweep of the model, on the tuning seeds with less airtime and energy. Half the prior forecast,
0.03 for each requester, and the origin's gain multiplied by the requesters took 311, 54 to 296, 58. It trades the
tail for the total, was never run on a district in the product, and was not kept; `ad37938` has it. Broadcast ratios
of 2, 3.2 and 4 were all worse than 2.5.

## Untried

- About 200 s at the end of each market go to assignments for devices that have left.
- Small unicasts add about 2,800 serial steps to a simulated market, together with other changes of the same day.
  Starting a round's unicasts together would share their opening exchanges.
