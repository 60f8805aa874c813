# Routing over hubs

**Problem.** With marginal mobile data, the oracle shows 8 to 27 points more of the urgent notes within 24 h. A hub
treated as one more neighbor costs a 2 kB advert for each session, counts as a meeting, and copies notes to any site.

**Method.** *Gain* is our 24 h share with `add_links.py --signal` minus that of its control, over the oracle's same
difference. Coverage is assumed, never measured. *Rollout* figures come from `training`, which ignores order and the
radio, and floods only its own sessions: six field wards (101-106) and two of `generate.py` (101, 102), pooled.
Differences under 0.005 are noise. *Simulated* figures are single runs of field ward 101, cut to 20 days with 10 of warm-up.

## What a hub must know

Rollout, with the scorer unchanged. Each row changes one thing; the first rows ran on six of the wards.

| Design | Gain |
| --- | --- |
| A device reports the cost of 20 targets; the hub keeps the best recent cost of each, and compares. The hub collects 6 tokens. | 0.958 |
| It collects 1; 3; 12; 24 | 0.923; 0.949; 0.963; 0.962 |
| The hub never gives its last token | 0.960 against 0.961, with 0.22 uploads instead of 0.75 |
| No state at the hub: fixed thresholds on the reported costs | 0.953 |

I expected the hub's choice of carriers to be the hard part. **It hardly matters**, so a device only names the villages
that it is near, and the hub keeps no cost at all. With a first retrained scorer:

| Design | Gain |
| --- | --- |
| Costs and state, as above | 0.979 |
| Only the device's own village | 0.974 |
| **Villages within 12 h**; 24 h; 36 h | 0.980; 0.979; 0.969 |
| A near carrier keeps its only token from the hub | 0.961 against 0.979: the destination is often connected |
| A carrier's only token does not refill a hub that has a copy | 0.971 against 0.980 |
| One token is forced to any online neighbor | 0.980: no gain, but it makes a site's LAN work with no history |

## Bytes

The rollout stops at the first delivery, so it hid the real cost. Carriers refilled the hub with tokens, the hub gave each
to another phone, and once it had given the last, the next carrier uploaded the body again.

| Simulated | Gain | All uplinks, MB | A worker's mean, MB |
| --- | --- | --- | --- |
| One token to any peer that leads there; no learned route | 0.925 | 3,017 | 3.6 |
| Token split, near villages, refitted scorer | 0.971 | 3,057 | 3.7 |
| At most 4 carriers (routine: 1) in 12 h; the hub collects 8. Phones now doze, and have a byte budget. | 0.949 | 637 | 0.64 |
| **At most 8; it collects 12.** The scorer was refitted again. | 0.968 | 676 | 0.70 |

Four carriers lost mostly replies to workers. With the three destinations of that ward always connected, for six days,
a note crossed 1.28 uplinks to the hub and 1.03 from it. Three quarters of the repeats came within 10 s of another
carrier's, so the hub now takes a note from one at a time: 1.14 and 1.03. Most of the rest follow a cut between a body and its token.

A note with no spare token would have crossed in transit up to 47 times a day. It now asks first whether its destination is connected.

## The scorer

Any uplink is one more landmark, so the estimator learns its timetable with no new code. Routes to destinations never
lead through it; otherwise a note that a hub had handed down would be drawn back. Twelve new inputs describe the route to an uplink,
and how near to one the destination is. They have their own file of weights, so meetings with no uplink in reach score exactly as before.

| Rollout | Eight wards, gain | `district` 101, gain | Coverage by position, 24 h ratio |
| --- | --- | --- | --- |
| No new inputs | 0.953 | 0.978 | 0.855 |
| All weights refitted | 0.980 | 0.966 | 0.848 |
| 30% of the way between those two | 0.975 | | 0.855 |
| **Only the new inputs' weights fitted** | 0.982 | 1.006 | 0.859 |

**Refitting everything was a mistake** that wards did not show. It forgot what the first network had learned from four
times as many scenarios. I found it from a simulated gain of 0.70 on `district` 31, which is therefore spent. The average of
two networks looked good, but no longer preferred a neighbor who finds a signal daily. The last column is seeds 100-103 of
`IRREGULAR_SIGNAL` and `WEEKLY_SIGNAL`.

The shipped weights come from `training/run --uplinks --rounds 3 --train-on ...`. Each round has one `district` (110-112), three
field wards (110-118) and one ward of `generate.py` (110-112), with no files, after `add_links.py --signal` with the same seed.

## Crowds

On `district` 31, late notes with no session at the oracle's hop rose from 90 to 325 with a signal, nearly all at markets. There the oracle finds
the one phone in 400 that has data, or will have. A live path expires before it spreads that far, so devices now gossip up to three
online neighbors for an hour, and a carrier of urgent notes dials one. In a test crowd of 37, all ten notes arrive within 60 s; without the dial, two do.
An advert bit would be faster, but all are in use.

On `district` 31, this and the new weights together raised the gain from 0.70 to 0.80; they were not simulated apart. Notes late for
want of a session fell from 325 to 120, and those that a carrier declined from 545 to 350. But those that lacked a token rose from 561 to 671,
and those at a device that was asleep or not connected from 158 to 264.

## Results

**The coverage behind these figures is assumed, not measured.** Each cell is the percentage of urgent notes shown
with contacts alone, and then with a signal. The gain is our rise within 24 h over the oracle's.

| Scenario | 2 h | 6 h | 24 h | Oracle, 24 h | Gain |
| --- | --- | --- | --- | --- | --- |
| `district` 31 | 3.4, 4.6 | 17.3, 20.2 | 58.0, 64.9 | 62.8, 71.3 | 0.80 |
| `district` 32 | 3.4, 7.0 | 18.4, 24.4 | 59.8, 71.1 | 64.7, 76.5 | 0.95 |
| Field ward 21 | 3.4, 8.1 | 12.9, 21.7 | 47.5, 60.9 | 51.2, 64.6 | 1.00 |
| The same, hub wiped daily | 3.4, 8.1 | 12.9, 21.8 | 47.5, 61.0 | 51.2, 64.6 | 1.00 |
| The same, Spray and Focus | 3.3, 7.9 | 11.7, 20.5 | 42.0, 56.8 | 51.2, 64.6 | 1.11 |
| Field ward 22 | 2.6, 11.4 | 11.0, 27.4 | 37.0, 72.3 | 40.6, 77.4 | 0.96 |
| Field ward 23 | 2.7, 3.1 | 10.8, 11.8 | 33.6, 37.8 | 35.6, 42.7 | 0.60 |
| `ward` 31, `--hubs 2 --signal-percent 40`, 14 days | 3.6, 5.0 | 20.5, 24.7 | 64.0, 73.0 | 67.4, 78.6 | 0.81 |

Each is one run of `simulate` with no files. Field wards are cut to 20 days. All but the last row get their coverage from
`add_links.py --signal`. An earlier run of `district` 31 prompted changes to the router, so that row is no unseen test; 32 is.

## Not done

The gain is 0.95 on the unspent `district` 32 (one run at `c96e3a82`, coverage seed 32), but under 0.85 on `district` 31, on field ward 23 and on the generator's own coverage. The last two were not analysed.

Families with surges and changing habits were not written, the first network was not retrained, and `prophet.hub` was not tuned.
