# Isolated villages: first follow the outside clock, then let the visitor beacon

This design is deleted; commit `aed708b` has it. [handset-listening](handset-listening.md) replaces it.

A hamlet of 12 gets one 30 s visit on six nights in ten. On `clinic --hamlet-size 12 --titles 0`,
seeds 1 to 14, it caught 58 of 105 visits after warm-up. All runs here use the simulator with
`listening.contact_value_j=2100`, no files and, unless stated, no notes.

## Cause

The first guess was that the hamlet listened too little. It already spent 18.8 of its 19.6 mW. The
second guess, in [listening-schedule](listening-schedule.md), was the first visit, but most of the
failing hamlets had caught one.

Logging both slot clocks at each visit showed a rate error of 5 to 10 ppm that never shrank. One
member took a clamped correction, and raw skew averaging diluted it among the twelve. A whole budget
covers about ±1 s, so two nights without a visit could move the window out of range permanently.

## Options

Tuned on 2 villages with 70 devices, no markets and the hamlet, seeds 101 to 124. Seed 1 of `clinic`
already caught every visit, and so could not rank anything.

| Variant | Visits caught of 175 | Capture inside the hamlet |
| --- | --- | --- |
| Before | 106 | 99.8% |
| A: copy the phase of the latest outside sample, and learn the rate from the step | 137 | 99.7 |
| A with a rate gain of 0.7 instead of 1 | 141 | 99.7 |
| A from an isolation of 0.02 instead of 0.1 | 146 | 99.7 |
| A with the wide window kept until 10 days after a visit | 130 | 99.8 |
| B: A with gain 0.75 and threshold 0.02 | 139 | 99.8 |
| C: B with demand times exp(2 cos) around the latest visit's time of day | 152 | 99.1 |
| C with the wide window kept for 14 days | 153 | 98.4 |
| The same with exp(3.5 cos) | 146 | 96.4 |

One missed visit often loses all later ones, so differences under about ten are noise. C narrows the
daytime window, so the final policy never lets the factor fall below 1. On the first 19 seeds that
caught 113 of 135, with 99.4% inside; a floor of 0.5 caught 109. The new rule replaces the 24:1
heartbeat weight and the higher feedback limit that isolated villages had.

## Results, commit b72ef8a

No radio was exhausted in the runs of this table.

| Scenario | Before | After |
| --- | --- | --- |
| Hamlet on `clinic`, seeds 1 to 14: visits caught of 105 | 58 | 90 |
| Hamlets that caught every visit after warm-up | 6 of 14 | 11 of 14 |
| `ward` seed 2 | 99.96% at 8.22 mW | 99.96% at 8.20 mW |
| `ward` seed 3 | 99.93% at 8.52 mW | 99.94% at 8.62 mW |
| `district` seed 2 | Not rerun | 99.97% at 8.64 mW |

Fourteen of the 15 remaining misses are in seeds 6 and 8, which never catch a first visit. A whole
budget finds a visitor at an unknown phase about one time in four. More would need every possible
visitor to search too.

Seeds 2 to 4 caught all 22 visits both before and after, and their delivery shows no gain. With only
the notes from or to the hamlet, and `listening.urgent_factor=1`:

| Policy | Urgent in 24 h, of 330 | In 72 h | All notes before expiry, of 2,043 |
| --- | --- | --- | --- |
| Before | 5 | 108 | 1,601 |
| After | 6 | 101 | 1,618 |
| `periodic` | 8 | 116 | 1,590 |

We do not beat `periodic` on urgent notes here. Missed visits after warm-up cannot be the cause; we
did not separate routing from noise. Delivery on the seeds whose visits improved was not measured.

## Reboots and wipes leave little to gain

A device that is down misses contacts under any policy. Capture on `clinic` seed 1, `--faults 1500`:

| Faults | `periodic` | Before | After | `always-on`, budget lifted |
| --- | --- | --- | --- | --- |
| All kinds | 97.52% | 98.86% | 99.09% | 99.43% |
| Crashes only | 97.15 | 99.16 | 99.17 | 99.24 |

Ours uses 9.1 to 9.5 mW and `periodic` 19.4 mW. More listening after a boot could add at most 0.34
points, so none was added.

## Second design: the visitor beacons

With the rules above, one benchmark seed of three still showed none of the hamlet's urgent notes. We
guessed again that it never caught a first visit. A contact model of 60 hamlets, each beside 150
devices in three villages, showed 17 that missed over 40% of their visits. Most of them *had* caught
one, in the first nights. The outside then changed its timescale or rate, and the hamlet kept a wide
window around a phase that nobody used.

A hamlet cannot repair that alone. Its whole budget listens for 13% of the time, which finds a
visitor's single window in one 30 s visit of five. If the visitor beacons every 3 s, listening for 3 s
in each slot finds every visit at any phase, for 10 and 29 mW. Both can afford that for half of the day,
and the roster tells everybody when it is needed: a village is listed, and no link to it is known.
`docs/listening.md` at `aed708b` has the rules.

| Change, cumulative, with [the new clock](clock-filter.md) | Night visits caught, of 437 | The same visits at midday, of 224 | mW |
| --- | --- | --- | --- |
| Commit 940017d | 74.4% | 91.5% | 9.16 |
| Search in quiet hours; then only the visitor's village continues | 95.9 | | 9.14 |
| Without the follower rule above, and with narrower windows | 94.1 | 28.1 | 8.87 |
| Search in the half of the day that has the visits | 94.3 | 87.1 | 8.99 |
| Ignore the hours of visits in the first days; neighbours share the search timer | 99.3 | 89.3 | 9.15 |
| A village that met the hamlet early becomes its gateway | 99.5 | 95.1 | 9.21 |
| Commit e864498 | 98.4 | 93.8 | 9.11 |
| The same with `isolation_search=0`, 30 hamlets | 13.5 | | 6.50 |
| `periodic` | 99.8 | | 19.58 |

Power is for the night visits; with midday visits it is 9.60 mW, against 9.25 before. No hamlet now
misses 40% of its visits. On eight wards with a hamlet, visits went from 36 to 49 of 49, at 8.52 and
8.53 mW.

What failed:

- The first version searched only at night and lost the hamlets that are visited by day. No benchmark
  has one; we found it by shifting the visits by twelve hours.
- The follower rule no longer gained anything (97.0% with it, 96.1% without, on 30 hamlets) and cost 0.7
  points inside the hamlet, so it was removed. Not merging clocks at a visit at all caught 90.9%.
- Villages of 50 took themselves for hamlets on day 3 and made half of a programme a gateway: 10.4 mW.
  In the first week a visitor now disbelieves a village that is known to be linked: 7.4 mW.
- Appointing a gateway 36 h after the last news made nearly every village one, at 12.7 mW.

### Delivery

`simulate` at e864498 on `ward --hamlet-size 12`, seeds 2 to 9, with only the hamlet's notes and
`listening.contact_value_j=2100`, `listening.urgent_factor=1`. The notes counted cross the rare link.

| Policy | Urgent before expiry, of 778 | Worst seed | Routine, of 4,129 | mW |
| --- | --- | --- | --- | --- |
| Ours | 32.6% | 17.0% | 72.6% | 8.0 |
| `spray-and-focus`, `periodic` | 26.7 | 15.0 | 79.8 | 19.5 |

We win on urgent notes on five seeds of eight, and lose the other three by two to four notes. We lose on
routine notes on seven. We caught 49 of 54 visits, and most of the routine loss is on seeds with one
missed visit or none, so it lies in the router: before the learned split, twelve small hamlets gave 38.3%
against 28.2% urgent, with twelve wins, and 83.4% against 82.7% routine. The first learned split kept a
last token inside the hamlet, and fell to 23.5% on four of them until hamlets joined its training set.

Three of the five missed visits are on one seed. In the model, that seed's visited member does not
search around midnight, probably because a habit of its own makes the hour look busy.
