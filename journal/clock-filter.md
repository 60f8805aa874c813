# Clock filter: narrower windows from a Kalman filter and slow steering

This design is deleted; commit `aed708b` has it. [handset-listening](handset-listening.md) replaces it.

Discovery used 0.37 of the energy of `periodic` at equal capture, against a goal of 0.25 (5.75 mW).
This entry replaces the merging rules of [slot-clock](slot-clock.md). It reached 0.31.

Figures are from a contact model, as in that entry, on `district` seed 1 unless stated. Its mean power
was within 0.1 mW of `simulate` on `district`. Capture varies by about 0.05 points between clock
seeds.

## Roofline

| Part of a 21-day run | mW of the mean |
| --- | --- |
| Days 0 to 2. From 90% down to 10% of meetings are between unrelated clocks, so nearly the whole budget goes into the asynchronous schedule. | 2.6 |
| One wake in each slot and the probe floor, for the other 18 days | 1.7 |
| Windows on those days, at 8.8 mW for each second of width | 2.7 |

The goal leaves 1.45 mW for the windows: 0.19 s from day 3 on. Our best open-loop estimator needed
0.30 s, which would make 6.6 mW. One limit is statistical. A village's rate is the mean of 75
oscillators of 15 ppm, so villages start 1.7 ppm apart, or 0.15 s a day; we measured 1.4 to 1.7 ppm.
The goal is met once the start is paid for: 4.6 mW after the first week, and 5.3 mW over 63 days with
1,000 devices.

## Design

We separated two jobs. A six-state Kalman filter tracks a device's own wander against its peers. The
offset from the root travels as data, latest heartbeat first, and each device removes it over days, so
neighbours move together. Before, the root's time arrived as a step that split each village for a day.

An evolution strategy tuned an open-loop prototype on `district`, the waypoint `ward` and InVS. The
table is `district` with another clock seed, from day 3.

| Prototype | Mean window, s | Missed, % |
| --- | --- | --- |
| Tuned | 0.302 | 0.13 |
| No raw skew | 0.312 | 0.19 |
| Full steps in a market | 0.310 | 0.73 |
| No variance inflation after a large residual | 0.466 | 1.25 |
| Repeat meetings add full certainty | 0.300 | 0.15 (InVS: 5.2 instead of 2.8) |
| Each village's mean rate correction pulled to 0 | 0.298 | 0.11; not built |
| Rates also learned across a change of timescale, through the former phase | 0.67 | 3.5; rates diverged, cause not traced |

## Each mechanism by itself, commit e864498

| Switched off | Capture | Between villages | mW |
| --- | --- | --- | --- |
| All of this entry (commit 940017d) | 99.89% | 99.89% | 8.41 |
| Nothing | 99.96 | 99.85 | 7.05 |
| `clock_root`: the steering | 98.36 | 84.68 | 7.31 |
| `phase_feedback`: the filter learns no rate from phases | 99.93 | 98.43 | 8.02 |
| `raw_skew` | 99.92 | 99.19 | 7.18 |
| `former_window` | 99.98 | 99.78 | 7.12 |
| `silence_search` | 99.86 | 99.72 | 6.89 |

`simulate` with no notes or files and `listening.contact_value_j=2100`, seed 1:

| Scenario | 940017d | After |
| --- | --- | --- |
| `district`, e864498: all / under 30 s / night | Not rerun | 99.93 / 99.92 / 99.43% at 7.08 mW |
| `ward`, `ble-wifi`, 4f3d48c | 100% at 3.2 mW | 100% at 2.2 mW |
| `ward`, `wifi-direct`, 4f3d48c | 78.1% at 18.5 mW | 85.4% at 18.4 mW |

Two figures are worse. Capture in the first three days fell from 98.7% to 98.3% (`periodic`: 98.0%).
Over eight wards, capture between villages fell from 99.8% to about 99.3%, nearly all of it on days 7
to 9, while capture of all contacts rose from 99.90% to 99.93%.

## What failed

| Symptom | Cause | Fix |
| --- | --- | --- |
| InVS fell to 93.9% | A device that had met nobody learned that nobody comes, and stopped searching | A floor on its demand: 98.3% |
| InVS 97.3% after tuning for energy | Small groups confirm each other's errors | Wider windows with the share of repeat meetings: 98.9% |
| `wifi-direct` fell from 78% to 65% | Aligning a clock saves far more there | Such contacts are worth more where wakes are costly: 77%, and 85% with the later fixes |
| Two catchments 2 s apart for two weeks | Two roots with one term | A new root takes a slightly earlier, random term |
| One ward in `simulate`: 97.7% at 13.2 mW | Two timescales of equal age. Clock error reversed their order at each meeting, so neither won. The model never showed it, and the rule was as old as the slot clock. | Order close ages by origin: 99.97% at 7.5 mW |
| Heartbeats stopped for days in the same run | Probably a hand-over that only the old root completed | The old root stays until it hears of the new term |
| 20 villages of 50: 98.2% between villages | A catchment with no heartbeat had nothing to steer towards | Follow the busiest device nearby: 99.3%. Doing so always, and not only after a day of silence, cost 0.15 mW in `district`. |

After e864498, the wide-window demand of couriers, clinics and hospitals was multiplied by six, since
one courier that missed the hospital three times cost a run 0.003 of its 72 h ratio. Over four clock seeds,
those devices use 2.3 mW more, the mean stays at 7.11 mW, and capture goes from 99.96% to 99.97%.

| Rejected | mW | Capture |
| --- | --- | --- |
| Predicted error times 0.75 | 6.82 | 99.66% |
| Times 0.6 | 6.57 | 99.23 |
| A contact worth 600 J instead of 1,400 | 6.11 | 98.77 |
| Steering limited to 0.5 s of offset (eight wards) | 7.09 | 99.38 |

Narrower windows first lose the links between villages, which then drift further apart. At 0.6 points
of the 24 h share for each percent of contacts, none of these is worth its energy.

## After a boot

The scan after a boot grew from one slot to ten minutes, or until a synchronized peer is met. It costs
at most 90 J. Contacts of 20 s within eight minutes of the boot, in `simulate`:

| Device | 940017d | 0e93010 |
| --- | --- | --- |
| New, meeting other new devices (500 contacts) | 87.2% | 100% |
| Rebooted in a synchronized `clinic` (50) | 100 | 100 |
| The same with a wrong wall clock (50) | 4 | 100 |
| Wiped (50) | 18 | 100 |

## The real traces

The conference trace had scored only about 180 urgent notes. We imported both traces with
`--notes-per-device-day 40`, seed 1. The baseline is `spray-and-focus` with `periodic`.

| Trace, policy | Capture | Urgent in 24 h | Routine before expiry |
| --- | --- | --- | --- |
| SFHH (oracle 97.45%), 940017d | 99.07% | 96.57% | 85.2% |
| e864498 | 99.55 | 97.06 | 91.9 |
| Baseline | 85.24 | 97.16 | 92.7 |
| `spray-and-focus` with our listening, 4f3d48c | 99.62 | 97.35 | 93.6 |
| InVS (oracle 27.6%), 940017d | 98.74 | 14.5 | 87.7 |
| e864498 | 99.59 | 16.2 | 87.0 |
| Baseline | 81.36 | 12.9 | 84.0 |

The router changed between those commits too. Listening is not the cause on either trace. On SFHH
four urgent notes are late against the baseline's three, none for a missed contact or session. Of 242
late notes on InVS, 109 wait for a predecessor, 68 had a carrier declined, 62 lacked a token and 2
missed a contact. In a sample of the waypoint `ward`'s missed contacts, most were shorter than 20 s.

## Couriers that lose the hospital

The wider windows were not enough, and the contact model could not show it. In `simulate` at 399afb2,
`district` seed 3, one courier missed the hospital on five days in a row. That took its worst village from
0.964 (the same seed without files) to 0.920 of the oracle's 72 h share. The pair is the only daily link between
their clocks, so one miss makes the next more likely.

Since 73e9b39, a device with over 40% of its contacts in other villages also searches at a random phase,
and a contact is worth 2,100 J instead of 1,400. The two were measured only together. In the model they
cost 0.5 mW; with the clock root off, couriers miss 16 contacts instead of 37. In nine district runs, at
most 3 late urgent notes were due to a missed contact. The defect was found on a reporting seed, and nine
runs cannot show that it is gone.
