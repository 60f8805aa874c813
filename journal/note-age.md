# The age of a note

## Problem

Release 0.3.0 had one age, a lower bound that stopped while a device was off and was saved every 8 hours.
Three scenarios of three devices and one 3-day note show what that cost, and `check` passed all three.

| Scenario | 0.3.0 | Now | Without peers' proofs | Saving every 8 h | Without the wall clock |
| --- | --- | --- | --- | --- | --- |
| Off 12 h a day, one peer daily: day of the report | 7.42 | 3.96 | **6.10** | 3.96 | 3.96 |
| A 30 s reboot every 6 h: day of the report | delivered on 28.96 | 3.24 | 3.24 | **delivered on 28.96** | 3.24 |
| Off for 48 h, then at the clinic: stated age | the time awake | 48 h | 48 h | 48 h | **42 s** |

The last three columns are mutants of one line each. `check` now fails on each bold cell, and on a mutant
that reports `undeliverable` with no reset. `AgeTest` varies the phases of sending and meeting (day 3.10
to 4.00) and the reboot period from 15 minutes to 6 hours (day 3.04 to 3.23).

## Where a proof is applied

| Option | Result |
| --- | --- |
| Advance the device's one clock | Unsound: a note that arrived after the outage is aged by it again. |
| Keep each note's age at each peer's last meeting | Sound, but notes × peers of state, rewritten at each meeting |
| Subtract from each proof what others have credited since | Sound, but a peer last met before a note existed takes the credit for last night, and the note gets none. |
| **A log of proven intervals, and one stamp for each note** | A note's credit is the greatest sum of disjoint intervals after its stamp. No note's row changes. |

The first three were rejected by argument, not measured. A device asks for a proof only if it has had an
outage since the last meeting, which saves bytes and stops a lying peer from ageing the notes of a device
that never stopped.

## The estimate

The first design subtracted the sender's wall clock from the destination's. Every note from a handset with
a wrong date would then be days old and marked late. Instead each holder adds its own outages, by its own
wall clock, so offsets cancel. That costs one bit in a transfer, and a varint after an outage. The two wall
clocks are compared only for a note that has crossed an outage, which covers a clock that resets at boot.

## Saving the clock

A fixed 30 minutes would lose everything on a handset that reboots more often. The interval is an eighth
of the uptime, from 1 to 30 minutes, and stays at 8 hours on a device with no notes.
