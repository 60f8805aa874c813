# Where the time goes when contacts are scarce

With ordinary contacts, referrals are [within 1.06 of their limit](where-time-goes.md). This is the main job on the brief's shortest contact and a slow phone.

```sh
vikela scenario generate clinic --facilities together --days 16 --warmup-days 5 --titles 0 --seed 100 --output short
shorten_contacts.py short --duration-s 20 --bytes-per-s 12000
vikela simulate short --output run
```

One run at `b73d93cb`, with temporary counters that leave its digest unchanged. The limit is the oracle: a clairvoyant schedule that respects capacity
and send order comes within 2% of it, so capacity alone explains little.

| Its 1,923 scored urgent notes: hours until | first 10% | half | 90% | in 24 h | in 72 h |
| --- | --- | --- | --- | --- | --- |
| another device had it | 0.5 | 18.9 | never | 61% | 86% |
| a device of another village, or the destination, had it | 17.1 | 68.7 | never | 21% | 53% |
| the destination had it | 24.8 | never | never | 9% | 24% |
| shown | 25.0 | never | never | **9%** | 22% |
| the limit | 4.4 | 22.7 | 45.6 | **57%** | 100% |

Of their hours, cut at 72, they spend 41% on the sender alone, 41% copied within its village, 18% on the way, and 0.7% behind a predecessor at the destination.

**Links are busy, not idle.** A contact of 20 s has a session for 12.3 s; discovery and the dial take the rest. 99% of the sessions end in a cut.

| kB received in a session, both directions, after day 5 | two workers | a post or supervisor | one of the clinic's members | the hospital |
| --- | --- | --- | --- | --- |
| Sessions | 9,452 | 2,056 | 546 | 9 |
| All bytes | 138 | 140 | 52 | 130 |
| Control | 5 | 7 | 12 | 2 |
| **Notes that reach their destination for the first time** | 0.1 | **6** | **13** | 70 |
| Notes for the peer that it, or a colleague, already had | 0 | 2 | 9 | 0.3 |
| Relayed notes that had already arrived | 32 | 24 | 3 | 16 |
| Relayed notes that never arrive | 70 | 69 | 8 | 17 |
| Other relayed notes | 31 | 32 | 6 | 21 |
| Of all notes: sent as urgent | 9% | 9% | 5% | 14% |
| Of all notes: predecessors that became urgent | 88% | 91% | 95% | 86% |

## Why the last were last

- **Nearly everything is urgent.** A stream has an urgent note every two or three days, so a backlog of that age is all predecessors. Priority then orders nothing.
- **Fair shares finish nothing.** A contact has room for 44 notes. It gives each of 44 senders its oldest predecessor, and the urgent note is the last of its stream.
- **The last hop loses to relaying.** A post's own notes are mostly routine, and wait behind other people's predecessors: 6 of 140 kB.
- **A visitor's three links to a facility share her radio,** and two fifths of what she delivers on them is repeated.

Irregular ward 102 and field ward 101, shortened and cut to 17 days, show the same: 24 h ratios of 0.05 and 0.39, with 91% and 83% of the bytes in predecessors.
So each link needs less to do, and [a better order](scarce-contacts.md).

## Afterwards

The same run at `f9ea5545`.

| Hours until | first 10% | half | 90% | in 24 h | in 72 h |
| --- | --- | --- | --- | --- | --- |
| another device had it | 0.1 | 1.9 | 18.1 | 96% | 99% |
| a device of another village, or the destination, had it | 3.0 | 22.2 | never | 58% | 86% |
| the destination had it | 5.9 | 48.6 | never | 33% | 60% |
| shown | 5.9 | 72.0 | never | **30%** | 50% |
| the limit | 4.4 | 22.7 | 45.6 | **57%** | 100% |

They now spend 13% of their hours on the sender alone, 48% within its village, 32% on the way, and 8% behind a predecessor.

| kB received in a session | two workers | a post or supervisor | one of the clinic's members | the hospital |
| --- | --- | --- | --- | --- |
| Sessions | 9,450 | 2,058 | 551 | 9 |
| All bytes | 134 | 137 | 57 | 154 |
| Control | 5 | 8 | 15 | 5 |
| **Notes that reach their destination for the first time** | 0.3 | **11** | **28** | 135 |
| Notes for the peer that it, or a colleague, already had | 0 | 2 | 6 | 0.4 |
| Relayed notes that had already arrived | 35 | 24 | 1 | 4 |
| Relayed notes that never arrive | 51 | 49 | 2 | 0 |
| Other relayed notes | 44 | 43 | 5 | 9 |
| Of all notes: sent as urgent | 21% | 20% | 20% | 39% |

The last are now those for the clinic from other villages, of which a fifth of the oracle's are shown in a day. Its visits are full: half of their bytes are new notes, and a quarter is control,
above all offers and signed second receipts on three links.
