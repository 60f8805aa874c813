# Listening schedule: one objective instead of modes

This design is deleted; commit `aed708b` has it. [handset-listening](handset-listening.md) replaces it.

The budget leaves 19.6 mW for listening, and a 20 s contact must be found within 17 s.

## Roofline

A wake with three beacons costs 31.35 mJ. If each device listens for half a beacon interval right
after its own beacon, one of any two hears the other. Asynchronous discovery within 17 s therefore
needs 2·sqrt(31.35 mJ × 75 mW / 17 s) = 23.5 mW. That scheme is our `periodic`; listening for a whole
interval would need 33 mW and would have flattered every ratio. Perfect clocks would need 1.9 mW.
The 0.4 s window that [our clocks](slot-clock.md) need makes that 5.4 mW.

Baselines in the contact model, `district` seed 1:

| Policy | mW | Capture | Under 30 s |
| --- | --- | --- | --- |
| `periodic` | 19.6 | 97.98% | 86.6% |
| `periodic`, budget lifted | 22.0 / 23.0 / 23.6 | 99.71 / 99.94 / 99.99 | 98.1 / 99.7 / 99.9 |
| `linear`, boost 0.1 / 0.3 | 19.9 / 20.0 | 98.14 / 97.20 | 87.8 / 83.9 |

In `simulate`, `periodic` caught 99.97% of `ward` seed 2 at 22.9 mW.

## Options

The policy scores patterns by expected contacts less energy, so one rule covers start-up, steady
state, a lost clock and all three radios. Figures are from the contact model unless stated.

| Tried | Result |
| --- | --- |
| A contact is worth 7,000 / 2,000 / 1,000 J (`ward`, early version) | 100.00 / 99.97 / 99.74% at 11.0 / 8.8 / 7.4 mW. The default is 1,400 J. |
| Windows and probes from the first day | Day 0: 98.0% at 24.7 mW, worse than `periodic` |
| Probes locked to the window, so that both directions complement each other | 0.5 points more on day 0, but a peer with another pattern can be missed for a whole contact. Removed. |
| The `periodic` schedule as a candidate | Day 0: 98.8% at 21.1 mW. Kept. |
| No cap on probing power | On `wifi-direct` the first three days caught 1.3%, against 10% for `periodic`: probing pays best in bursts, but only if peers choose the same hours. With the cap, 12.4%. |
| Every second slot at night | Night capture fell to 95% in `simulate`. Now only an empty battery lengthens the period. |
| A repeat filter of 60 s | In `simulate` it hid returning peers: 91% on the workplace trace, against 99% at 30 s |
| No probe floor | Saves 0.09 mW and loses 0.03 points between villages. Kept, for partitions that nothing else reveals. |
| No extra value for urgent notes | 99.89% at 7.80 mW, against 99.97% at 8.48 mW. Most devices hold one most of the time. |

## Results

`vikela simulate SCENARIO --file-scale 4096`. Capture is after warm-up; power is the mean of the whole
run, convergence included. No radio was exhausted in any run below.

`district` with the policy of commit 21b77d8, without notes or files, and with
`listening.contact_value_j=2100`, the value while an urgent note is held:

| Seed | Capture | Under 30 s | Night | mW | Over `periodic` at 22.9 mW |
| --- | --- | --- | --- | --- | --- |
| 2 | 99.95% | 99.93% | 99.33% | 8.95 | 0.39 |
| 3 | 99.96 | 99.95 | 99.63 | 8.63 | 0.38 |
| 4 | 99.95 | 99.93 | 99.21 | 8.79 | 0.38 |

Convergence is what keeps this above 0.25: the model uses 6.0 mW after the first week (0.26).

Other conditions, with notes, one run each, ours / `periodic`. The traces ran with the final policy,
the rest on `clinic` seed 2 at commit 7e9fc7e. Differences in delivery under about a point are noise.

| Scenario | Capture | mW | Urgent in 24 h | In 72 h |
| --- | --- | --- | --- | --- |
| Unchanged (`linear`: 98.45%, 52.0%) | 99.99 / 98.19 | 7.7 / 19.5 | 52.8 / 52.4 | 96.4 / 96.4 |
| Habits change on day 10 | 99.99 / 98.05 | 8.0 / 19.5 | 52.6 / 50.9 | 98.1 / 97.9 |
| 1,500 crashes, clock steps, wipes and rollbacks | 98.25 / 97.65 | 9.3 / 19.4 | 46.3 / 46.1 | 87.6 / 88.1 |
| With a hamlet of 12 | 99.92 / 98.17 | 8.1 / 19.5 | 50.8 / 50.0 | 93.5 / 94.2 |
| `ble-wifi` | 99.99 / 100 | 2.9 / 16.5 | 53.1 / 52.7 | 96.4 / 96.5 |
| `wifi-direct` | 85.5 / 9.8 | 18.3 / 19.1 | 44.8 / 1.9 | 92.4 / 9.4 |
| Workplace (InVS) | 98.96 / 80.51 | 13.8 / 19.6 | 20.8 / 17.6 | 54.8 / 51.2 |
| Conference (SFHH) | 99.34 / 84.25 | 18.5 / 19.6 | 96.8 / 96.1 | 96.8 / 96.1 |

In the first three days of the unchanged scenario, the 24 h share was 0.83 of the oracle's, against
0.79. Wiping every device of `ward` but the workers on day 9, which includes the busy devices that the
root role moves to, left capture at 99.92%.

## The hamlet is where shared windows lose

A hamlet's members agree with each other, so they learn nothing of the visitors they miss. Over eight
hamlets with two clock seeds each, the model caught 12 of 120 night visits after warm-up. Estimating
isolation from the roster raised that to 103, and to 91 with the final, narrower night windows, which
save the whole network 0.2 mW. `periodic` catches almost all. The rest is mostly the first visit: the
visitor listens for 0.2 s in 17, so a whole budget of probes finds it about one time in four. Windows
of 2.5 to 7 s in every second slot did worse (88 to 92, against 103).
[isolated-villages](isolated-villages.md) later found a larger cause, and fixed it.

## Energy controller

Reserves nest by value, so no use needs to know another. Two were added after measurement. Listening
leaves 300 J once most peers are aligned, because attendees of an early market could not afford a
video; applying that from the first day cost a point of capture. The reserve for links that peers
open is counted in sessions, since a fixed 18 J let two `wifi-direct` radios run out.
