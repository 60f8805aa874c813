# Reductions and timer allowances hid violations

A review of `check` found wrong histories that passed.

| Passed before | Rule now |
| --- | --- |
| In reductions, an altered body with probability 2⁻¹³ | Fingerprints have the 32 bits of a whole history. |
| In reductions, a forged token behind a lost one, with probability up to 2⁻⁵ | 2⁻²⁶ |
| In reductions, any copy left after its expiry | The sender's machine lists its notes' deadlines. Each machine lists its final holders, and its holders' outages. |
| A report that was late by an hour and 1% of the lifetime | 0.1%, which covers 400 ppm of drift and the age clock's 500. A device that has had no fault gets six minutes instead of the hour. One minute failed a correct run: with no spare energy, timers are rounded up to five. |

Three 14-day simulations of `tiny`, with 0, 25 and 150 faults, pass whole and split into three machines. The new rules found no bug.

**Cost.** Their reductions are 2.4 to 3.1 times as large. The format is version 5, and version 4 is still read.

**What stays.** Reductions lack a note's arrival times on other machines, so they miss an arrival after expiry, and allow every
copy for a facility its grace period. `check` trusts each device's events and requires no delivery; the black box checks both.

**Test.** `ReductionTest`, and `AgeCheckTest.senderWithNoFaultReportsWithinSixMinutesAndItsDrift`.
