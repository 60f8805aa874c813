# The planner

The oracle gets only 35 to 65% of referrals through in a day, so timetables matter more than routing. The
aims were five changes that remove twice the late referrals of the best simple rule, 5 points from free changes,
and, as a goal, half of all late referrals. **The first and last are missed, and the second holds in two
families of three.** [Results](#results) has the figures.

## The evaluator

A search tries millions of timetables. These are the best CPU times of one thread, for the example's 558
workers and 57,344 referrals in 32 weeks.

| Method | One timetable |
| --- | --- |
| Build a scenario and ask the oracle | 310 ms, from 9.7 ms for one week |
| Flood 64 referrals in one word, through slots of five minutes | 34 ms |
| A gain table: one annealing step, with its mutation and limits | 3.8 µs, after 240 ms for the table |

A courier keeps every copy. So it delivers a referral exactly if some stop can get it from the rest of the
network, and the same or a later stop can pass it on in time. One forward and one backward flood give both
sets for every site and slot. A relay visits one site in every slot and an uplink two, so the same table serves
them. A courier's random delays and cancellations are applied while its table is built.

I had expected to merge each village into one vertex, and to calibrate the error. That was not needed. Tests
require the oracle's exact set of late referrals, and the exact gain of random couriers and of every relay and uplink.

Roofline: 41 stops, each with two days of referrals and two rows of about 100 words, read 130 kB. At an
assumed 50 to 100 GB/s from cache that is 1.3 to 2.6 µs, and a step reads only the days that it changed. More speed
would gain little: a tenth of the effort gets 96% of the five changes' gain.

## The search

Annealing finds one courier's timetable from many starts. Changes are added greedily, and then one or two at a
time are removed and refilled, which gains about 0.1 points. The table has points gained on the example in
unseen weeks, when an added courier still had the median budget. Each row is one run and differs from the first in
one way. Where two searches on the reporting seeds could find the same plan, they differed by up to 0.5 points.

| Option | Free | Five changes | Seconds on 8 cores | Kept |
| --- | --- | --- | --- | --- |
| 128 weeks of 64 referrals a day | 8.6 | 13.5 | 57 | |
| 32 weeks of 256 | 8.5 | 13.7 | 34 | Yes |
| 256 weeks of 64 | 8.8 | 13.9 | 116 | No |
| `--effort 0.1` | 7.6 | 12.9 | 5 | As an option |
| No penalty for each different round | 8.5 | 13.3 | 44 | No: fewer rounds are easier to follow |
| No more working days than today | 8.6 | 13.5 | 45 | As an assumption; by default a further day must gain 1% |

Two guesses were wrong. The first timetables looked fitted to noise, but many small weeks were no better than a
few large ones. And spreading the same hours over six days gained nothing on the example.

## The comparison with rules

I changed the model three times **after seeing the ratio on the example**, and each change favours the search
over the strongest rule. They are listed so that the ratio is read with that in mind.

| Model | Five changes | Best rule | Ratio |
| --- | --- | --- | --- |
| First version | 15.2 | 14.9 | 1.02 |
| Workers meet a lead worker as often as the scenario generator's meet their post | 15.6 | 15.2 | 1.03 |
| An uplink needs a signal; one village in six has one | 13.5 | 13.6 | 0.99 |
| An added courier gets the busiest present courier's hours, not the median | 16.3 | 12.8 | 1.27 |

An uplink in a village with no coverage is not a feasible proposal; `uplink_anywhere` allows it again. The last
change made resources equal: a rule could copy a 22-hour courier while the search had 15.5 hours.

**Why the ratio is under 2.** An uplink from a large village to its clinic takes that village from about 15% to
80%, and choosing the village needs no search. With uplinks anywhere, the ratio is 1.04 to 1.23 (seed 31). The
search gains on couriers: 1.8 to 2.2 times the best single courier rule, by family.

**Why half of the late referrals remain out of reach.** A visit helps one day of seven, and only referrals that
have reached the two or so workers who meet the courier. If ten are asked instead of three, the example starts
5.6 points higher, and all changes remove 48% of its late referrals instead of 33%. I left the default, since no
measurement supports either value. Gathering workers for the courier may be the cheapest change of all.

**Why free changes gain only 3 to 5 points in `drylands`.** Each village is visited once a week, and keeping those
visits uses most of the hours. With `courier_keeps_stops=0` they gain 5.4 to 6.7 points. That is not the default,
because it can end a village's only visit, and couriers also carry supplies.

A bug first left two rules with no route in `district`: equal rounds counted as different ones. Seeds 31 and 32
showed it, so seed 34 is reported beside them. The fix changed no plan. In `valley` 31 the faulty rule had
happened to choose better clinics, which gave 1.56 instead of 1.81 for couriers only.

## Would a better search reach 2?

I guessed that greedy choice missed changes that pay only together, and that one round a day was too narrow.
**Neither guess held, so the planner is unchanged.** The table has points gained in 384 unseen weeks, one run each.
Five changes are added greedily, without refills or free changes, to seed 100. Free changes are the mean of seeds
100 to 102. Every row after the second includes the second. Differences of about 0.2 are noise.

| Option | Five, `valley` | Five, `drylands` | Free, `drylands` |
| --- | --- | --- | --- |
| The present annealer | 20.9 | 14.1 | 3.7 |
| Mutations that split and merge rounds, or move stops between them | 21.0 | 14.0 | 3.8 |
| The present refills, at four to five times the cost | 21.0 | 14.2 | |
| Hubs: one to four uplinks or relays first, then the other changes | 21.0 | 14.0 | |
| Pairs: each feasible uplink and relay with its own courier search, as the last two changes | 21.0 | 14.0 | |
| 128 search weeks instead of 32 | 21.1 | 13.9 | 3.7 |
| Longer stops, paid as work | 20.9 | 14.0 | |
| Present stops kept by the couriers as a group | | | 3.9 |
| Split shifts: two rounds a day in the same hours | 20.9 | 14.2 | 3.8 |
| Split shifts and overnight stays | 21.1 | 14.5 | 4.0 |
| The aim | 25.4 | 19.8 | 5 |

- Hubs and pairs never beat the greedy plan, even on the search's own weeks. They were not run on `district`,
  where split shifts gave 11.8 points against 11.8.
- Free changes gain 0.9 points more on the search's weeks than on unseen ones, which looked like room for a larger
  sample. With 128 weeks that gap is 0.3, but only because the search's own figure falls.
- For free changes, a movable home and six different rounds each gained nothing over split shifts, nor did four
  times the annealing steps (96 unseen weeks).
- Overnight stays gain most, but lodging is neither free nor given to the rules. Sharing stops makes one courier's
  change depend on another's. Split shifts can spread a day over twelve hours; they and the mutations are in the
  commit "Try split shifts in the planner". The other options were prototypes, and were not committed.

I computed two estimates of an upper bound. Both use the annealer's best courier on the search's weeks, so neither is a proof.

| Bound, over the best single rule's gain | `district` | `valley` | `drylands` |
| --- | --- | --- | --- |
| Additive: five best gains, each as the only change, so a courier may repeat; seeds 31 to 34 | 1.25-1.77 | 1.75-2.67 | 1.85-1.95 |
| Pickup: the same, but a referral counts as delivered once it reaches any site's centre or stop; seed 100 | 3.3 | 4.3 | 3.7 |

The additive bound ignores both overlap and cooperation. It is under 2 in nine of the twelve programmes, and
the plans have 70 to 88% of it. The pickup bound allows any handover, since some added carrier must be the first to
pick a referral up. It does not exclude 2, but it is loose: its couriers need never reach a clinic. So in `district`
and `drylands`, 2 needs cooperation that outweighs all overlap, and I found none.

Not tried: annealing two couriers at once, moving markets or meetings, and costs.

## Simulation

On the example, the handsets show 98 to 100% of the oracle's referrals in all twelve runs, so the oracle is an
adequate objective. That is more than on the benchmark workloads, whose villages are larger and whose traffic is heavier.

Simulations take four fifths of a plan's time. They run concurrently, without files, and with fewer seeds for a
large programme. With 3,000 workers, their analysis had not ended after 90 s on 8 cores: it decoded a note's
trace once for each of its clinic's thousands of gatherings. It now does so once, and skips those outside the note's transit.

## Results

The planner was tuned on the example only. These three families of programmes are generated too. Each figure is
the oracle's, as the mean and range of seeds 31 to 34.

| | `district` | `valley` | `drylands` | Aim |
| --- | --- | --- | --- | --- |
| Villages; workers in each; couriers' days a week | 40; 75; 5 | 30; 10; 4 | 48; 5; 3 | |
| In time today | 41% | 32% | 15% | |
| Points from free changes | 7.7 (6.9-8.5) | 9.2 (8.1-11.5) | **3.8** (3.1-4.7) | 5 |
| Points from five changes | 12.8 (11.9-13.4) | 21.1 (17.3-22.6) | 15.8 (14.6-17.7) | |
| Those over the best single rule's | **1.32** (1.09-1.48) | **1.68** (1.47-1.86) | **1.58** (1.50-1.63) | 2 |
| Estimated bound on that ratio | 1.57 (1.25-1.77) | 2.15 (1.75-2.67) | 1.90 (1.85-1.95) | |
| Over the best rule or mix of rules | 1.22 (1.06-1.34) | 1.42 (1.19-1.65) | 1.38 (1.26-1.53) | |
| Five added couriers over the best single courier rule's | 2.25 (2.10-2.37) | 1.82 (1.68-1.92) | 1.80 (1.61-2.19) | |
| Late referrals removed by five changes; with free ones too | **22%; 30%** | **31%; 38%** | **19%; 22%** | 50% |
| Seed 35: points from free changes; ratio to the best single rule | 7.6; **1.40** | 8.2; **1.66** | **3.2; 1.52** | 5; 2 |

**Bold figures miss their aim.** The six rules repeat present routes, send couriers to the worst villages or
clinics, or give those relays or uplinks. A rule gets the same number and kinds of changes and the same limits
for a courier, and counts the late referrals again after each change. The mix evaluates all six for each change.
The bound adds the five best gains as if each were the only change. It is not a proof, since changes can gain more together.
`benchmarks/run --only 'plan-.*'` repeats the comparison.

On 8 virtual AMD EPYC cores, without the rollout, the example takes 3 min 29 s: 39 s for the search, and the rest for twelve simulations.
On 32, a `district` of 40 villages and about 3,000 workers takes 3 min 46 s, with eight simulations. Each was timed once.
