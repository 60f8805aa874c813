# Receipts

## Problem

A receipt has two jobs: reach the sender, and stop stale copies from moving. Flooding does both, but a
village makes 500 receipts a day and a device has about seven sessions a day, so flooding one village
alone would cost some 3 KB a session.

Every design below answers an offer with the receipt, and offers a receipt to its sender on meeting.
They differ in what else is pushed. Figures are from `./vikela simulate` on `clinic`, seed 1, without
files; bytes are the mean for a session, counted with temporary counters. The oracle's urgent receipt
arrives after 34.3 h (p50) and 65.3 h (p90).

| Push to peers closer to the sender | Rumor bytes | Urgent p50 / p90, h | Routine p50 / p90, h | Stale transfers a session |
| --- | --- | --- | --- | --- |
| None | 41 | 54.8 / never | 64.1 / 146.2 | 26 |
| Each holder to 8 (urgent) or 0 peers | 3,115 | 46.8 / 90.2 | 57.6 / 135.7 | 24 |
| Each holder to 8 or 2 (50d3ffc) | 3,770 | 46.8 / 90.2 | 47.1 / 94.7 | 19 |
| 32 or 1 tokens at the origin | 503 | 46.8 / 90.2 | 47.9 / 99.3 | 22 |
| **8 or 2 tokens at the origin** (e730b8e) | 573 | 47.4 / 92.4 | 46.8 / 96.4 | 22 |

The router's weights were refitted between the third and fourth rows.

I guessed that a small fan-out along the gradient would stay small. It did not: every purged carrier
became a new source, and a receipt was sent about 50 times. Tokens give the same latency for a seventh
of the bytes. Four times the urgent tokens gain under an hour, so the remaining 13 h is not a lack of
receipt copies.

Even near-flooding stopped only 7 of 26 stale transfers: a receipt spreads no faster than the copies
that it chases.

## Tried and removed (00ab845)

**Cumulative purge.** The inbox is ordered, so a receipt could also delete the note's predecessors. That
saved 1% of transfers (41.8 to 41.4 copies a note), and a carrier could have deleted others' copies with
an invented header and its receipt.

## Not built for receipts

**Signed cursor vectors** from each hub, flooded in its villages, would come close to the oracle for
most notes. I estimated 450 to 900 bytes a session and a signature check for each vector. A cursor also
cannot tell a note from another with a reused sequence, so an undetected rollback of a sender would
turn into a false `delivered`; a secret for each note cannot. Vectors that only purge copies were built
later: see [stale copies](stale-copies.md).

## Reset notices

An announcement uses the same exchange. It floods only the fenced device's village and those of senders
whose stale notes were seen, so its cost follows the device's correspondents and not the network.

## Flooding the sender's village

An urgent receipt took 1.2 to 1.5 times the oracle's round trip. Most of the loss is in the sender's own
village, where a few tokens must find one worker. Median over the oracle's, and median control bytes a
session; single runs of tuning seeds:

| An urgent receipt goes to | `generate.py` ward | Its clinic | Irregular ward | Bytes there |
| --- | --- | --- | --- | --- |
| Closer peers, with 8 tokens | 1.18 | | 1.48 | 6,900 |
| The same, with 100 | 1.17 | | | |
| Every closer peer, and everyone in the village | 1.06 | 1.04 | 1.14 | 12,300 |
| **Closer peers with 32 tokens, and everyone in the village for 18 h** | | 1.05 | 1.14 | 8,000 |

The last gives 1.10 on `district`. The median jumps by a night between seeds: two wards gave 1.06 and 1.18.
