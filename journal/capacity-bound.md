# A bound that respects capacity and send order

With contacts of 20 s at 12 kB/s, `clinic` shows 0.16 of the oracle's urgent notes within 24 h (seed 100). The oracle ignores
bandwidth, and the hospital is offered 8.2 MB over contacts that carry 2.9, so the guess was that much of the loss is physical.
**That guess was wrong: a schedule that knows the future reaches 0.98 of the oracle, and nothing can exceed 0.99.**

```sh
vikela scenario generate clinic --facilities together --days 16 --warmup-days 5 --titles 0 --seed 100 --output runs/short
shorten_contacts.py runs/short --duration-s 20 --bytes-per-s 12000
benchmarks/capacity-bound runs/short --iterations 200 --details
```

## Model

- A contact carries its rate for its duration less a 3 s dial, in both directions together. `--setup-s` and `--control-bytes` take more.
- A device divides its rate among its links, as the radio model does on BLE. So a chain of its overlapping contacts of one rate
  carries no more than that rate for the chain's span.
- Each hop costs the body and 60 bytes: the receipt's digest, the key and the tag. Simulated bodies are random, so they do not compress.
- A note follows contacts in time order. It is shown once each earlier note of its stream has arrived, at any member, or expired.
- A radio that a fault has stopped has no contacts. The oracle ignores faults.

Everything else is free: discovery, energy, receipts, copy limits, gatherings, mobile data and narrowband links. A stream whose sender or
destination has a fault or a roster change has no order. Each of these only raises the bound.

One assumption could lower it. A device might use Wi-Fi to one peer and BLE to another at once, in a contact that outlasts the 10 s of
creating and joining a group. `--parallel-links` drops the shared rate, and is valid then too. The `ideal` profile needs `--setup-s 0`.

## Method

Give each contact's and each chain's bytes a price of at least 0. Take any run, and keep of each note only the path of its first copy to
arrive. Those paths fit the capacities, so

    notes shown ≤ Σ price × capacity + Σ over streams of (notes shown − price of its paths).

Replacing each stream's term by its maximum gives a bound for **any** prices, which is the Lagrangian dual. That maximum is exact:

1. One sweep backwards in time for each destination gives every note's cheapest path for every deadline.
2. It is best to show an urgent note at its deadline, when most predecessors have expired. A dynamic program picks the urgent notes, and
   charges each predecessor to the first one that needs it.

A subgradient method then lowers the bound. Too few iterations leave it loose, never wrong. `--routine-share` is one more multiplier.

The **schedule** fixes the streams' plans in random order while the prices adapt, and then fills what is left. It sends one copy, never
splits a note, and fits every capacity, so the model's optimum lies between the two figures. It is no router: it knows every future
contact and note, and does not order the transfers within overlapping contacts.

The test compares both with an exhaustive search on 400 random cases, without the shared rate, which has hand-computed cases.
It fails if predecessors live 300 s longer, or if the schedule overfills a contact.

## Results

Each cell is **upper bound / schedule**, as a ratio to the oracle, from one deterministic run. Each metric is maximized by itself.
"Short" is 20 s at 12 kB/s. Flapping is `--duration-s 7 --gap-s 5`, with `--max-bytes-per-s 50000` because no Wi-Fi join fits.
An outbreak is `--outbreak-day 7`. Iterations: 200 for short `clinic`'s urgent notes, 40 for the short outbreak, and 8 to 12 for the rest.

| Case | Seed | Oracle's 24 h share | Urgent in 24 h | Urgent before expiry | Routine before expiry |
| --- | --- | --- | --- | --- | --- |
| Short `clinic` | 100 | .570 | .993 / .984 | .983 / .979 | 1 / .999 |
| | 101 | .566 | 1 / .991 | .983 / .979 | 1 / 1 |
| with 8 s of setup, as discovery takes today | 100 | | .980 / .964 | .965 / .953 | 1 / .987 |
| | 101 | | 1 / .994 | .965 / .959 | 1 / .989 |
| with that and 10 kB of control | 100 | | .975 / .953 | .961 / .928 | |
| | 101 | | 1 / .988 | .963 / .955 | |
| with 95% of routine notes required | 100 | | 1 / .959 | | |
| | 101 | | 1 / .980 | | |
| at half the rate | 100 | | .932 / .895 | | |
| | 101 | | .999 / .945 | | |
| at a quarter of the rate | 100 | | .760 / .725 | | |
| | 101 | | .831 / .777 | | |
| Flapping `clinic` | 100 | .576 | .997 / .997 | 1 / 1 | 1 / 1 |
| | 101 | .572 | 1 / 1 | 1 / 1 | 1 / 1 |
| Outbreak | 100 | .685 | .930 / .930 | .930 / .930 | .962 / .962 |
| | 101 | .689 | .933 / .933 | .933 / .933 | .940 / .940 |
| Short outbreak | 100 | .679 | .894 / .810 | .930 / .880 | .962 / .962 |
| | 101 | .683 | .930 / .855 | .933 / .920 | .940 / .940 |
| Short `field` ward | 100 | .437 | 1 / .994 | 1 / .953 | 1 / .972 |
| | 101 | .382 | .999 / .985 | 1 / .983 | 1 / .990 |
| Short `irregular` ward | 100 | .468 | 1 / .981 | 1 / .999 | 1 / 1 |
| | 101 | .477 | .999 / .955 | 1 / .999 | 1 / 1 |

An outbreak's 7% is not bandwidth: the courier's phone is off, which cuts off the hospital.

The bound may drop notes that are not scored, which a router cannot recognize. With `--all-notes --setup-s 8 --routine-share 0.45
--iterations 40`, one schedule serves both classes for the whole run. It has a 24 h ratio of .927 with 85% of the scored routine notes
on seed 100, and .929 with 89% on seed 101. Asking for 90% of all routine notes lowers the ratio to .82 and .85, and gains nothing.

### Where the bytes are scarce

Short `clinic`, seed 100, 3 s of setup; megabytes are those of all 16 days.

| Destination | Scored urgent | Oracle in 24 h | Schedule in 24 h | MB offered (urgent) | MB of last hops |
| --- | --- | --- | --- | --- | --- |
| The facility | 1,140 | 593 | 576 | 46.4 (7.3) | 58 |
| The hospital | 269 | 64 | 63 | 8.2 (1.5) | 2.9 |
| Posts | 386 | 342 | 342 | 30.4 (2.4) | 409 |
| Supervisors | 69 | 62 | 62 | 15.4 (0.4) | 264 |

For 24 h, the prices are on the visitors of the facility, whose three contacts there share one rate. For expiry, they are on the courier's
14 contacts with the hospital, over which the schedule shows 226 of 267. It uses 24 of the 2,917 MB between workers of one village.
So the last hop has no room for duplicates, while copies within a village are nearly free.

## What was tried

| Attempt | Outcome |
| --- | --- |
| A linear program of time-expanded flows | Not built. Deadlines differ by note, so it needs a commodity for each: 41,000 notes by thousands of contacts. |
| A linear program of last hops only | Not built: the dual covers every hop, and needs no solver. |
| Contacts as the only capacities | Gave the facility 174 MB, three times too much, and 1 / 1 for seed 100. This is now `--parallel-links`. |
| Scheduling an urgent note only if all its predecessors fit at once | .52 at an eighth of the rate, because they all chose one path. With partial commits and the tuned steps it is .72. |
| Price steps from the last load alone | At an eighth of the rate the bound stayed at .87, against .81 with loads averaged over about seven iterations. |
| A fixed number of filling rounds | .94 before expiry when flapping, because a round fills one burst. Filling until nothing changes gives 1. |

The last three rows were measured with parallel links. One core takes about 30 s for 200 iterations of `clinic`, and a minute or two for
a metric of a ward. Where the two figures differ most, in the short outbreak and the wards, more iterations were not tried.
