# Contact prediction: what it can and cannot buy

Each predictor ran online over every device's contacts and scored each ten-minute interval before
it began. Seed 2, after warm-up, commit 7e9fc7e, with a throwaway driver. A cell gives three
percentages: contacts that start in a device's best-scored quarter of the time; the same for contacts
after a gap of over an hour; and the share of time that holds 99% of the contacts.

| Trace | None | Linear, last three gaps | Time of day and week | Bursts | Combined |
| --- | --- | --- | --- | --- | --- |
| `ward` | 25 / 25 / 99 | 29 / 31 / 100 | 61 / 50 / 65 | 50 / 20 / 98 | 62 / 44 / 64 |
| `clinic`, waypoint mobility | 25 / 25 / 99 | 25 / 27 / 100 | 46 / 38 / 73 | 46 / 24 / 98 | 49 / 30 / 73 |
| Workplace (InVS) | 25 / 24 / 99 | 59 / 36 / 100 | 79 / 62 / 46 | 84 / 49 / 95 | 85 / 54 / 46 |
| Conference (SFHH) | 26 / 23 / 99 | 62 / 27 / 100 | 73 / 25 / 68 | 81 / 13 / 94 | 81 / 12 / 67 |

The combined predictor is best or equal on the first and third figures, so it is the default. Its
burst term takes time from the first contact after a long gap, and no predictor reaches 99% while
sleeping much more than half of the time. So the prediction only scales the window and the probes,
and no hour counts as emptier than 0.04 contacts.

## Gain in the policy

Contact model (see [slot-clock](slot-clock.md)): capture after warm-up, capture in the first three
days, and mean power.

| Terms | `district` seed 1 | Workplace |
| --- | --- | --- |
| Both | 99.97%, 98.72%, 8.48 mW | 99.12%, 96.22%, 14.35 mW |
| Time of day only | 99.97, 98.61, 8.43 | 98.64, 95.52, 15.23 |
| Bursts only | 99.94, 97.56, 8.71 | 97.82, 94.25, 14.73 |
| Neither | 99.87, 96.70, 9.14 | 96.18, 85.35, 16.00 |

We expected more. With shared windows the wake itself is a third of the cost and cannot be skipped,
so prediction saves 7% of the energy. It matters most while energy is scarce: without `rendezvous`,
at 19.8 mW, it raises capture from 98.25% to 99.68%. Workplace figures vary by about a point between
clock seeds.

A unit test found that one market on a device's first day outweighed four weeks of a daily habit.
A contact now counts less the larger the burst that it belongs to.
