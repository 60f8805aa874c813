# Links, dials and the device's lock for urgent notes

## Problem

Four stalls on real nodes had one thing in common: an urgent note waited for something other than its own bytes.

| Stall | Cause |
| --- | --- |
| While 40 sites downloaded a video, their hub passed at most 4 of 40 urgent notes in 120 s | It accepted 64 uplinks and had 32 links. Only a Wi-Fi radio in a crowd preempted a download. A refused callback counted as an outage, and closed the hospital's uplink. |
| A 5 kB note never crossed 1,200 bit/s | The session's timeout measured the time between whole frames |
| Contacts of 5 s moved notes, and later ones were skipped | Only a session of 10 s cleared the dial backoff |
| The outbox took seconds to list during a backlog | One turn at the device's lock for each row |

## Decision

1. **An uplink has a link and a dial of its own.** Neither counts towards the radio's limit, and an advert says whether it
   came over an uplink. The links therefore follow from the accepted uplinks, as they will when sessions stay open. A site that
   is cut off delays no other dial, so a failed dial no longer closes the control connection.
2. **Every radio keeps its last link free.** It preempts the oldest link that has had 10 s and has no urgent work, an unfinished
   handshake included. A record tells the peer to wait 10 s before it dials for anything that is not urgent. A pending dial reserves the freed link.
3. **Timeouts measure bytes.** A radio reports `LinkProgressed` within a long frame, and so does the model. A closed link
   drains for as long as the peer acknowledges bytes, a Bluetooth segment is readable in parts, and a link's progress
   stands in for the echo of a keepalive that is queued behind it.
4. **A cut after progress is no failure.** The receiver knows what it stores. The sender needs two acknowledgements, since the
   first may be for a body that is only in memory: a peer whose commits fail must still be dialed ever more rarely.
5. **Listings read batches** of up to 256 rows or 512 KiB of bodies: outbox, inbox, search, conversation and archive.
6. **One bulk delivery queues at the lock** (`BulkGate`). Calls, handshakes and single notes pass the others.

## Options that were rejected

These were argued, not built.

- *More links.* It fails again at the next size, and does nothing for Bluetooth's three.
- *Preemption alone on a hub.* Every note would wait for a time slice, and every rotation costs a handshake on a metered link.
- *Preemption without the record.* The preempted peer is in no crowd, so it dials again at once and takes the free link.
- *A longer timeout.* 64 KiB take seven minutes at 1,200 bit/s, and a dead link would be held for as long.
- *Clearing the backoff at any advert or handshake.* A peer that fails each session at the same record would be dialed without end.

## Real nodes

Loopback, on a 32-core machine with a load of 10 to 50. Each figure is one run unless several are given.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| 1 | Urgent notes shown while 40 sites download at 8 kB/s | 0 to 4 of 40 in 120 s † | All, 1 s after the last send |
| 1 | Urgent p99 in a burst of 10,000 notes from 40 sites; disconnections of the hospital | 16.8 s; 2 | 0.33 s; 0 |
| 1, 6 | The same with 63 sites | | 0.37 s; 0 |
| 3 | A 5 kB note at 1,200 bit/s, handshake included | Not in 150 s † | 47 s |
| 4 | Notes in each of 16 contacts of 5 s | 0 in 9 of them † | 13 to 17 in all |
| 5 | Device calls for 20 rows: outbox; search; conversation of 40; archive | 22; 22; 81; 19 | As many as for 2 rows |
| 5 | 200 outbox rows while 30,000 notes arrive | 1.3 s; 3.0 and 10.1 s † | 0.99 s; 0.42 s with 6 |
| 6 | Urgent p50 while 36 sites hand over 300 stored notes each | 1.10, 1.25, 1.03 s | 0.67, 0.63, 0.85 s |
| 6 | The slowest of those | 3.8, 5.2, 3.7 s | 1.3, 1.7, 1.6 s |
| 6 | p50 with 16 sites | 1.25, 0.95 s | 0.88, 1.07 s |

† From the report of the bug, on four cores. The burst and the listing's 1.3 s ran on 0.5.0. The runs of change 6 alternated.

Change 2 has no figure from real nodes. In `LinkLivenessTest`, a LAN hub with 3, 8 or 32 links and more downloads than free links
passes each urgent note within 60 s at 2 kB/s; before, it did not.

## Simulation

`scenario generate clinic --facilities together --devices 120 --days 8 --warmup-days 3 --routine-ttl-days 3 --titles 20`, with
seeds 100, 101 and 102. Each change was switched on alone in one build. The model has no uplinks, lock or API, so changes 1, 5 and 6 cannot show.
No conversation reported urgent work or stored notes in this build, so progress was the sender's evidence and stored chunks. A seed scores about
200 urgent notes, so 0.5 points are one note.

| Change | Urgent in 24 h, % | Routine, % | Median energy of a period, J | Radios that ran flat |
| --- | --- | --- | --- | --- |
| None | 83.2, 82.4, 80.7 | 99.4, 97.5, 95.0 | 4,811, 4,791, 4,931 | 5, 5, 5 |
| 2, preemption | 83.2, 82.8, 81.2 | 99.4, 97.6, 94.8 | 4,805, 4,811, 4,948 | 5, 6, 5 |
| 3, timeouts | 83.2, 82.4, 80.7 | 99.4, 97.5, 95.0 | 4,811, 4,791, 4,931 | 5, 5, 5 |
| 4, backoff | 83.2, 82.8, 80.7 | 99.4, 97.7, 95.0 | 4,812, 4,801, 4,936 | 5, 6, 5 |
| All | 83.2, 82.8, 81.2 | 99.4, 97.6, 94.8 | 4,805, 4,811, 4,948 | 5, 6, 5 |

The generator's contacts are long and steady, so nothing is gained, and energy is within 0.5%. To model the edge of range, each
contact of up to ten minutes was then cut into 7 s in range and 5 s out, at 12 kB/s:

| Change | Urgent in 24 h, % | Routine, % | Median energy of a period, J | Radios that ran flat |
| --- | --- | --- | --- | --- |
| None | 34.8, 31.9, 26.7 | 49.2, 44.7, 50.4 | 5,132, 5,154, 5,200 | 4, 6, 6 |
| 4, backoff | 41.6, 37.8, 31.7 | 66.3, 53.5, 61.2 | 5,287, 5,278, 5,397 | 3, 7, 7 |

That is 5 to 7 points of urgent notes, for 2 to 4% more energy in the sessions that are no longer skipped. No radio exhausted its budget in any run.
The oracle reaches 83 to 87% on these contacts, so flapping links remain a large loss, whose cause was not traced.

## Wrong guesses

- The burst looked like a wait for the lock. The links alone removed it. The lock matters only when dozens of sites bring stored backlogs at once.
- The 30 s timeout looked like the only limit on a duration. There were three more: the drain of a closed link, a Bluetooth segment and the keepalive.

## Limits

- A radio cannot know that a caller is urgent before the handshake. If more peers wait than its links can rotate in 10 s, an urgent caller
  competes for the free link, with a slower-growing backoff. A peer on 0.5.0 skips the record and dials again at once.
- A dial, with its preamble of up to 40 bytes, still has a fixed deadline, and an uplink's control connection ends after two minutes of its own silence.
