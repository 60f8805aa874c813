# The note exchange in a market

These measurements are of the crowd protocol at commit `aed708b`, which
[crowd-admission](crowd-admission.md) replaces.

## Problem

[Twelve markets in a row](market-critical-path.md) set the time of `simulate` and `replay`. Each was about
11,000 batches of steps, of which 3,600 waited for a commit. About 100 urgent notes of a `district` run
were also late because their holder had no session with the right attendee.

Figures are from `./vikela simulate --file-scale 1024` with temporary counters, as means for one market, on
scenario seed 1 of the reference generator. The machine was shared, so I compare counts, not times.
*Six markets* is `ward` without files, with six markets in 18 days; *two markets* is its first week. Its
urgent 24 h ratio moves by 0.004 with `--seed`.

## Result

`district`, with the router and file policies of 0.2.0:

| Commit, `--seed` | Batches | With a commit | Commits | Bodies moved | 24 h ratio | 72 h ratio | `no_session` | Unmet requests | Median control bytes | Control airtime |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `7f5d112`, 1 | | | | | 0.885 | 0.988 | 81 | 323 | 3,487 | 1.54% |
| `7f5d112`, 2 | 10,690 | 3,575 | 31,200 | 150,000 | 0.889 | 0.987 | 72 | 309 | 3,471 | 1.50% |
| `416382d`, 1 | 8,384 | 2,521 | 30,800 | 119,000 | 0.888 | 0.988 | 74 | 321 | 3,023 | 1.67% |
| `1a12e8f`, 2 | 7,525 | 1,856 | 27,600 | 118,000 | 0.890 | 0.987 | 76 | 323 | 3,039 | 1.76% |

Serial commits halved. Batches, and the sum of their slowest steps, fell by 30%, not by half. About 4,000
of the remaining batches belong to scheduled file unicasts. **`no_session` did not fall.**

It costs control airtime, since more sessions contend at once. An urgent note between two attendees takes
33 s at the median instead of 17, and 79 s at most as before (320 notes). The median session is smaller
because there are more small ones, not because any encoding shrank.

## Each change by itself

A timeline showed what totals had hidden: the first 15 minutes had 36% of the batches. Newcomers hear
each other in their shared listening window, and opened sessions with each other, uncoalesced, before the
scanner's invitation arrived.

| Change | Measured on | Batches, without and with | With a commit | Bodies, thousands |
| --- | --- | --- | --- | --- |
| The scanner repeats its beacon in that window; a device dials only after a step's last beacon | Two markets | 6,408; 4,038 | 2,586; 1,289 | 146; 112 |
| A partner round every 8 rounds instead of 4, both with three dials | The same | 4,572; 4,038 | 1,476; 1,289 | 123; 112 |
| Receipts are broadcast while the crowd grows | The same | 4,040; 4,038 | 1,352; 1,289 | 120; 112 |
| Link events coalesce for 1 s, instead of 250 ms growing to 2 s | Ten days of `ward` | 9,719; 8,813 | 2,646; 1,929 | 132; 126 |
| Only partners relay notes | `market` without files, two seeds | 4,054; 3,872 | 1,376; 1,228 | 124; 119 |
| A repeated session offers only what changed | The same | 3,886; 3,872 | 1,236; 1,228 | 125; 119 |
| Receipts and routine notes that arrive during a session wait for the next | Six markets | 4,759; 4,747 | 2,176; 2,149 | 130; 131 |

The first row overstates its gain: without the repeat, that build also invites later than 0.2.0 did. The
last is within the noise. Not measured by themselves: the coordinator handles a round with its first
beacon instead of a timer, receipt bursts need more news in a larger crowd, and the carrier ranking and
unheard receipts are in primitive arrays.

- **Growing coalescing** (`416382d`) doubled a device's interval while its exchange lasted. Devices were
  then at different levels, and a few at 250 ms kept every tick busy. A fixed second is less code and
  better, for 26 J a device in a market. Growing from 1 s to 4 s gained nothing (1,870 against 1,855).
- **Joining sooner broke urgent delivery,** for one note in three of nine runs. A member that happened to
  be awake had heard the newcomer as an outsider, and its radio's repeat filter then dropped the one
  beacon that paged it. The first beacon now waits until that filter has ended.
- **A partner round every 16 rounds** after the first half hour saved 3,000 commits but hardly any
  serial ones, and cost 0.3 to 0.9 points of the routine notes around a market. Rejected.

Outside markets, an idle device saved its age clock at each sweep after one without a commit. It now does so 8 hours
after its last commit, the same documented bound. Village commits fell from 1.88 to 1.79 million. A session with notes in both
directions needs three commits: a debit, a credit with a debit, and a credit.

## Stale bodies

I expected most bodies in a market to be of delivered notes whose receipt another attendee holds. On
`ward`, 35 to 41% were delivered already, and for only 11% did any attendee have the receipt. Earlier
broadcasts save 7%, so cursor reports are not broadcast.

Far more moves are of live tokens that pass between nearly equal carriers. With the interim network of
`2c74d47`, on six markets:

| Added to the transfer cost in a crowd | Bodies | Commits | Batches with a commit | 24 h ratio |
| --- | --- | --- | --- | --- |
| 0 | 196,000 | 29,100 | 1,383 | 0.864 |
| 0.15 | 105,000 | 22,200 | 1,162 | 0.872 |
| 0.3 | 66,000 | 18,700 | 1,025 | 0.874 |

The router has added such a cost since `8887223`.

## Late for lack of a session

In `district` seed 2, 103 such notes missed their carrier in a market, and seven attendees account for at least 94.
Each lives in a clinic's village, and half of the notes were for the hospital.

| Choice of partners, six markets | Sessions | 24 h ratio | `no_session` |
| --- | --- | --- | --- |
| 0.2.0, two seeds | 14,200 | 0.885, 0.890 | 67, 64 |
| **12 carriers, three dials** (five builds and seeds) | 15,600 | 0.887 to 0.895 | 53 to 62 |
| 20 carriers, four dials | 21,100 | 0.889 | 51 |
| 32 carriers, every second round | 59,600 | 0.891 | 49 |
| Valuable dials go first, so that they get a busy carrier's links | 15,600 | 0.888 | 54 |
| Everything is offered again every 40 minutes | 17,600 | 0.887 | 60 |

Four times the sessions gain nothing that the noise does not cover.
On `district`, 18 carriers gave the same 74 as 12, for a sixth more control airtime. I conclude that the limit is the 16
tokens and the forecast, not the partners.

An attendee cannot keep its habits while it is in the market, so I tried to correct its forecast there.
Every variant lost, against 0.890, with a network that was not trained for it:

| Forecast in a crowd | 24 h ratio |
| --- | --- |
| From 45 minutes later; 2 hours later | 0.871; 0.860 |
| From 2 hours after joining; 2.8 hours | 0.878; 0.864 |
| From 1 hour earlier; 3 hours | 0.887; 0.885 |
| Without habits in other villages | 0.883 |
