# Slot clock: agreeing on 17-second boundaries through five meetings a day

This design is deleted; commit `aed708b` has it. [handset-listening](handset-listening.md) replaces it.

A shared window costs 1.9 mW for the wake and 8.8 mW for each second of width, so the clock error at
a meeting sets the energy. Drift (15 ppm, 1.3 s a day) can be learned. Wander (a daily and a slow
sinusoid of 2 ppm each) has to be tracked. A correction needs two to four days to cross a district.

[clock-filter](clock-filter.md) later replaced the merging rules of this entry.

## Open-loop model

A throwaway model replayed the contacts of `district` seed 1 with every contact caught and no
markets. A random search of 500 to 700 steps tuned each variant. The figure is the mean window that
covers about 99.8% of the meetings after day 7. This table has 1 ppm per sinusoid.

| Variant | 21 days | 91 days | 30,000 devices |
| --- | --- | --- | --- |
| Weighted mean, raw skew, phase feedback, root heartbeat | 0.31 s | 0.26 s | 0.47 s |
| No decaying part in the feedback | 0.35 | 0.26 | 0.50 |
| No raw skew | 0.45 | 0.34 | 0.60 |
| No root | 0.40 | 0.50 | 0.52 |

Without a root the error grows with time: a village has 200 meetings a day inside and 20 outside, so
averaging moves corrections between villages too slowly. We expected the root to have to impose its
time. A 3:1 weight for the later heartbeat is enough, which makes losing the root harmless.

With 2 ppm per sinusoid the first row needs 0.397 s. Adding an acceleration term gave 0.398 s, and
also learning the daily sinusoid 0.394 s. Neither was built. Measuring skew within one contact
would shorten convergence, but needs microsecond timestamps, and the design assumes ±1 ms.

## What failed once missed contacts fed back

The *contact model* here and in [listening-schedule](listening-schedule.md) is a throwaway driver
that runs the product's policy classes over a trace's pairwise contacts, with beacon loss, drift,
wander and batteries, but no markets, sessions or traffic. A district takes 16 s.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Power rose from 12 to 20 mW on day 9 | For clocks far apart, the later slot time won, so one drifted clock moved the district by 9 s | The later heartbeat wins |
| 1% of the contacts between villages missed; rates off by 12 ppm | A phase step of 1.5 s fed back as a rate error | Feed back 0.3 s at most; a Kalman gain for a device that knows it is uncalibrated. This alone left the 1% unchanged. |
| The same 1%; 94% capture on the workplace trace; 96.4% on `ward` in `simulate`, lost after markets | A group that meets often agrees with itself, and took that as agreement with everybody | Repeat meetings within 12 h count less, an uncalibrated rate widens the window, and so does a missing heartbeat: 100.00%, 99.0% and 99.94% |
| Capture fell to 96.6% | Tried 24:1 for a much later heartbeat together with 0.7 s of feedback. Separately: 99.45% and 99.92%. Each hop appears to amplify the last. | 3:1 and 0.3 s; 24:1 only inside an isolated village |
| A wiped device missed its contacts for days | Probably its one corrected phase and uncorrected rate, which its window did not cover | The window grows with rate uncertainty times the time alone: 97.7% to 98.3% under 1,500 faults |

## Each mechanism by itself

Contact model, `district` seed 1, commit 7e9fc7e. Power is the mean of all 21 days.

| Switched off | Capture | Between villages | mW |
| --- | --- | --- | --- |
| Nothing | 99.97% | 99.96% | 8.48 |
| `rendezvous` | 99.68 | 99.83 | 19.80 |
| `raw_skew` | 99.95 | 99.98 | 14.04 |
| `phase_feedback` | 99.30 | 84.24 | 9.46 |
| `clock_root` | 99.89 | 98.03 | 8.53 |
| `silence_search` | 99.75 | 98.32 | 8.36 |
| `former_window` | 99.98 | 99.96 | 8.40 |

The former window gains nothing in a district, whose timescales merge while everyone still searches.
In `province` merges last over a week. There it raises capture on days 3 to 6 from 98.89% to 99.46%,
and after that from 99.76% to 99.89%, for 0.07 mW (9.87 mW in all).

Windows adapt to the oscillators. On `ward` after warm-up, with 0.5 ppm of wander the model gave
99.99% at 4.2 mW, and with 6 ppm 99.23% at 9.0 mW. Over 91 days the district stayed at 99.97% and
5.6 mW.

## Markets

The figures above come from a model without markets, and that hid a defect: `simulate` caught only
99.3% to 99.7% on `district`. With eight sessions added for each attendee, the model showed it too
(seed 1; a second clock seed in brackets). Attendees average with other catchments, so they go home
with a different phase, a false rate and the highest confidence in their village.

| Change, cumulative | Capture | mW |
| --- | --- | --- |
| None | 99.31% | 8.63 |
| Former window after a large step; no rate feedback from corrections minutes apart | 99.90 (99.76) | 8.71 |
| Merges in a crowd add no confidence | 99.95 | 8.82 |
| Feedback limit 0.2 s, lower minimum rate at night (commit 21b77d8) | 99.95 (99.93) | 8.48 |

Rejected: widening the window by the market's net step (99.90%, 8.89 mW), and ignoring reports in a
crowd (99.99%, but 9.15 mW and a point less on the conference trace). A feedback limit of 0.09 s lost
up to 2.3% of the contacts between villages. Probing every phase after a long silence (commit
2bd4f7f) shortened the few long outages, but lowered capture in `simulate` from 99.93% to 99.89%,
presumably because most silent devices are only quiet.
