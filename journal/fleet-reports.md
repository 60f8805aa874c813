# Fleet reports

## Problem

Headquarters could not tell a dead handset from a cut-off village. Reports may cost 5% more control bytes and
none of the 24 h share, and a worker's cost must not grow with the network.

## Rejected by arithmetic

| Option | Why not |
| --- | --- |
| Gossip the whole table | 35 bytes for each of 100,000 devices a day, on every device |
| A routine note for each report | It takes tokens, offers and a receipt, and a lost one would block later referrals to headquarters. |
| Ed25519 signatures | 64 bytes on 17 of content. Only headquarters needs to verify, so an 8-byte MAC does. |
| The router's `isCloserTo` | It keeps the 56 nearest landmarks, learns nothing in a crowd, and some baselines have none. |
| Order by incarnation and counter | A wiped device whose wall clock is behind can take a lower incarnation, which would freeze its report. Reports of one epoch are ordered by sequence, and those of two by age. |

## Choosing the gradient and the copies

A throwaway model moved reports over the traces with no radio: 90% of contacts, and a random peer every 12
minutes in a gathering. It gives transfers per device and day, and the p50 / p90 age in hours of each device's
latest report at headquarters during the second half. Rows also differ in the hop penalty (8 to 16 h).

| Gradient | Copies | Transfers | Field ward 1 | Field ward 100 |
| --- | --- | --- | --- | --- |
| None: flooding | Unlimited | | 69 / 126 | 86 / 157 |
| Time since news of headquarters | 1 | 3-4 | 439 / 826 | 357 / 742 |
| Hindsight delay, mean of 14 days | 1 | 4 | 213 / 560 | 267 / 701 |
| Hindsight delay at this hour of the week, 28 days | 1 | 4-5 | 149 / 346 | 218 / 671 |
| Meeting rates of 6 h slots, 28 days | 1 | 4 | 144 / 349 | 198 / 552 |
| Hindsight, weekly | 4 tokens, to closer peers | 8-10 | 121 / 254 | 172 / 622 |
| Rates | 4 tokens, to closer peers | 8-9 | 119 / 272 | 152 / 452 |
| Rates | 4 tokens, to any peer | 14-16 | 111 / 254 | 145 / 417 |
| Rates, half as many reports | 12 tokens, to closer peers | 13-14 | 119 / 248 | 145 / 363 |
| Rates, half as many reports | Each holder to 2 closer peers | 20-24 | 121 / 242 | 145 / 328 |
| Rates, half as many reports | Delegation: each holder to ever closer peers | 12-15 | 119 / 227 | 139 / 302 |

I expected one copy to be enough, since the next report replaces a late one. That holds on `ward` (70 h against 40
for flooding). In field wards a worker who once met the hospital attracts every later report too. Delegation has
the best tail, but its copies multiply with the path's length. **Rates with tokens** were chosen for their fixed bound.

## Measured in the simulator

`vikela simulate SCENARIO --file-scale 1024`, with `--set fleet.copy_limit=0` against the default of 8; one run
each. Both include the channel's 3 bytes in the hello. Ages come from a temporary log of arrivals at headquarters,
which is the hospital, sampled every 7 h of the second half. Every device was heard of, and no radio was exhausted.

| Scenario | Control bytes per device and day, without | With | Urgent 24 h share, % | Age p50 / p90, h |
| --- | --- | --- | --- | --- |
| `ward` 1 | 59,286 | +561 (0.9%) | 59.44 to 59.33 | 49 / 83 |
| Field ward 1 | 91,454 | +740 (0.8%) | 36.22 to 36.31 | 100 / 200 |
| Field ward 100 | 108,249 | +742 (0.7%) | 41.24 to 41.10 | 142 / 361 |
| Field ward 21 | 103,175 | +1,284 (1.2%) | 40.90 to 40.93 | 90 / 163 |
| Field ward 22 | 109,999 | +910 (0.8%) | 38.05 to 38.13 | 94 / 183 |
| `district` 31 | 65,981 | +692 (1.0%) | 60.60 to 60.72 | 48 / 83 |
| `ward` 31 whose only titles are 20 assigned forms and 3 alerts | 49,267 | +1,281 (2.6%) | 59.97 to 60.11 | 49 / 89 |

Four times the devices cost about the same for each. Nothing larger than `district` was run. A limit of 32 gave
48 / 80 h for 2.6% on `ward` 1, and 97 / 187 h for 1.5% on field ward 1, so the default stayed.

The list of assigned titles is a report of its own, whose interval grows with its size. Otherwise a large
curriculum would make every status report large or rare.

## When is a silence suspicious?

No device of these runs fails, so every alarm is false. Each cell has the share of devices shown as silent, the
share of villages shown as cut off, and the median age in days at which a handset would be shown as silent.

| Allowed silence | `ward` 1 | Field ward 1 | Field ward 100 |
| --- | --- | --- | --- |
| 3 days | 0.7%, 1.4%, 4.1 | 15.9%, 49.2%, 6.0 | 18.9%, 73.3%, 8.0 |
| 7 days | 0%, 0%, 8.1 | 1.6%, 6.2%, 10.0 | 10.4%, 26.7%, 12.0 |
| 3 days and the village's median transit time | 0.1%, 0%, 5.2 | 6.3%, 23.0%, 7.3 | 11.4%, 47.1%, 9.9 |
| **3 days and the median age at which its reports were replaced** | 0%, 0%, 6.9 | 0.2%, 2.7%, 11.8 | 6.4%, 5.9%, 15.7 |
| 2 days and the maximum of that age, halved each week | 0%, 0%, 6.4 | 0.4%, 1.2%, 12.5 | 6.8%, 6.0%, 14.8 |

I first built the transit rule. It fails because reports from a weekly market arrive quickly, and then none
does for six days. On the reporting seeds the chosen rule gives 0%, 0% and 6.8 days on `district` 31; 0.1%, 0.3% and
10.6 on field ward 21; and 0.2%, 0% and 10.4 on field ward 22.

## The page

With 3,003 devices on a real node, on a busy machine, `GET /v1/fleet` returns 1.0 MB in 50 to 130 ms and the CSV
takes 100 ms. Chromium at 390 px shows the tab 260 ms after the tap, and a search takes 12 ms. The page holds
every device and renders 50, so 100,000 devices would be a download of 34 MB; that was not tried.

## Limits

- An age omits downtime that began before the holder's next session, since no peer can prove it. It is then marked
  as a lower bound.
- A carrier cannot verify a MAC, so a forged report can displace a true one in its buffer. Headquarters refuses it.
- A buffer holds about 4,000 reports. A courier that is the only link to more than 2,000 devices can fill it.

## The values of a report

| Value | Meaning |
| --- | --- |
| Last heard | The time since the latest report was made. No wall clock counts. It reads "at least" if a carrier or headquarters was off for a time that no peer has proved. |
| Report delay | How long that report took to arrive. A village shows the median. |
| Receipt delay | The recent mean time from sending a note to its receipt. A village shows the median. |
| Backlog | The device's own notes that await a receipt, how many are urgent, and the age that the oldest has now |
| Failed | Its urgent notes that expired or were undeliverable, until 30 days after their time to live, unless they were sent again, corrected or retracted. Failures under release 0.5.0 are not counted. |
| Not seen | Its referrals of the same period that have arrived, and are overdue because nobody has seen them |
| Did not run | The latest interruption of a phone in its last week. The app marks a reporting phone that had one "Interrupted". A headquarters on 0.5.0 does not show it. |
| Gateway | Each radio link's state, load and queue, in `vikela fleet` and the JSON |
| Battery | What was left of the radio's budget, as on the device's own screen |
| Version | The release of Vikela. The JSON and CSV also have the roster's version. `vikela fleet` names the handsets before 0.5.0, which must get that release first. |

Counts are as of the report. "Not confirmed" beside a title or alert means that no report has named it yet, so
the handset may already have it.

A report has counts, durations and short hashes of assigned titles and alerts. It names no note, recipient or
patient. Carriers can read it. Its MAC has a key that only its device and headquarters can derive, so a carrier
cannot forge, alter or replay it, although it could drop it or misstate how long it held it.

Each device estimates its hours from headquarters, and passes reports to peers with a lower estimate. A report
has a few copies (`fleet.copy_limit`; 0 turns reports off), a newer one replaces it, and a carrier's buffer has a
fixed size. A worker's cost therefore does not grow with the programme; a courier's follows the villages that it
serves.

A handset reports about twice a day, after the notes of a session that it has anyway. A node on mains power also
dials, so reports cross a LAN within seconds.
