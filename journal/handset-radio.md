# Modelling a stock handset's radio

## Problem

Every figure of 0.3.0 used a radio with timed wake windows, timestamped 192-byte beacons and broadcast. An
Android app has none of them. On `ble-wifi`, the nearest old profile, the market's headline collapsed.

Commit `aed708b` has the three old profiles, the slot clock and the broadcast crowd protocol, and its
`docs/benchmarks.md` their results. Seeds 2, 3 and 4 there:

| Profile | `ward`, urgent in 24 h, % | `market`, requested GB received |
| --- | --- | --- |
| `default` | | 75.7 / 75.2 / 73.7 |
| `ble-wifi` | 55.2 / 57.7 / 56.2 | 9.7 / 8.8 / 10.9 (from 0.2.0) |
| `wifi-direct` | 39.3 / 45.0 / 45.8 | |
| Oracle | 63.2 / 63.6 / 61.9 | |

All three were deleted. Keeping one would have kept two sets of policies.

## Adverts

A market sends 3 million adverts to 400 possible receivers each, so an advert cannot be an event.

| Option | Verdict |
| --- | --- |
| An independent draw for each window and neighbor | Not built. At 1,000 ms a window holds half an advert and the phase moves 190 ms a window, so misses come in runs, which decide short contacts. |
| **Adverts on a fixed grid, resolved once when a window closes** | Chosen. It keeps those runs, and a scan with nobody in range costs no event. A report is up to one window late. |

The grid has no jitter, so two advertisers keep their relative phase. That matters only for the second
wake of a 1,024 ms window: one set of 30 phases gave 58.0 mW against the computed 56.2. The test redraws
the phases, and seven combinations of mode, profile and neighbors then agree within 3%.

The port lets a driver omit an unchanged advert for 9 s. The wake is still charged, so this saves steps and
no energy.

## Links

A loss of range is silent, so a link, a dial and a group outlive the stay in which they began. They are
part of the state that moves between replayers. A `tiny` run with 40 faults and a market of 60 with
positions has the same `commit_digest` in `simulate` and in `replay` with two replayers.

At first a pending dial did not hold one of the three links, so incoming dials could take it. It now does.
I expected that to speed up a newcomer's urgent notes; [it did not](crowd-admission.md#urgent-notes).

With positions, recomputing every sender's neighborhood at each change of flows took 86% of a market's
processor time. Each flow now adds its demand to the radios in its range once, and a BLE flow reads only
its two ends: 6%.

## Dead radios

The ledger stops at the budget, so the rule "no period spends more than its budget" could not fail. `check`
now has a verdict on `exhausted_s`, and exits with 1 on it. It is not added to `violation_count`, because
the promises must hold with an empty battery too, and runs that test this need to tell the two apart.

## Speed: a miss

The aim was `district` in 90 s on 32 cores. Seed 31 took 458 s on 8 cores at `30b09c8`, file scale 4096; I
had no idle 32-core machine, and more cores will help little. Its twelve markets depend on each other, and
each has about 11,000 sessions. The old protocol held them in rounds, so hundreds ran in one parallel
batch. Now they start at independent times and a few overlap. In a profile of `ward`, recording adverts
is 11% of the samples, session frames 14%, and workers that spin with nothing to do 32%.

| Change | Effect |
| --- | --- |
| Report adverts on a half-second grid in large gatherings | Those steps run in parallel; not timed by itself |
| Search only the urgent peers unless a paced dial is allowed | Selecting a dial left the profile, from 6% |
| Unpack a neighbor's advert; skip the dialer's look-up for unmet neighbors | That look-up left the profile, from 6% |
| Half as many sessions | Rejected: 0.6 points of the urgent ratio on two wards, and 2.5 more for a quarter |
| Round link events to a grid, or dial in rounds | Not built. The first changes the radio; the second fits a handset to its simulator. |
