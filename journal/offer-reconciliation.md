# Carriers that hold the same notes

## Problem

An offer lists each copy, and its answer states the tokens that the peer holds. Two real carriers with the same 10,000 notes spent
a whole contact of 20 s at 12 kB/s on that: 115.7 kB, and they had not finished. The target was 10 kB, and the goal 4.

## Options

| Option | Why not, or why |
| --- | --- |
| Runs of consecutive ids | Nearly free for two senders with 5,000 notes each, as in that measurement, and worthless for a thousand senders. Not built. |
| A Bloom filter of the buffer | A byte for each note is the whole target, and false positives omit offers. Not built. |
| An invertible Bloom table | About 10 bytes for each difference, the least of all. But it compares whole buffers, which differ most where the router keeps notes from the peer anyway, and it needs an estimate of the difference. Not built. |
| Digests of ranges, by destination and id | Chosen. The giver asks only about ranges that it would offer, and a large difference falls back to the list. |

A comparison takes up to four round trips, and most pairs of carriers share little. So it starts only after a page of offers of which the
peer held more than half, and only with 512 offerable notes. Other sessions are unchanged. Urgent notes, fragments, and notes from or for either end
are always listed, since their answers move tokens that matter, or bring receipts.

## Gain by itself

| Control bytes of the session | Listed | Reconciled |
| --- | --- | --- |
| Real nodes, the same 10,000 notes | 115.7 kB, unfinished | 5.2 kB |
| `OfferReconciliationTest`, 4,200 notes, equal | 78.9 kB | 3.5 kB |
| Each lacks 5 at random | 80.9 kB | 8.9 kB |
| Each lacks 100 | 95.8 kB | 49.6 kB |
| Each lacks 1,500 | 166.2 kB | 166.2 kB |

The last rows include the headers of the notes that move. Of the 5.2 kB, about 2 are the handshake and adverts, and most of the rest is the first page in each
direction. Scattered differences cost about 150 bytes each, so this design is poor between 1% and 10% of difference.

## Cost

Tokens of a routine note that both hold are rebalanced only if it is in a page that was sent. Later meetings start with another sample.
On `clinic` 101 in shifts, 12 days and no files, urgent notes in 24 h went from 46.26% to 45.92% in single runs, which is 4 notes of 1,163 and within the noise of a run's
seed. Control bytes went from 391.8 to 391.9 MB. I expected a saving there, and there is none: such overlaps are rare in that scenario.

## Where a mean session's bytes go

The first 7,924 sessions of `ward` 101 had 9.0 kB of control bytes each, against a target of 7. Offers and answers are only 0.4 kB of it.

| | kB |
| --- | --- |
| Headers, keys and signatures of note bodies | 3.0 |
| Records of the file channel | 2.1 |
| Frames' tags | 1.6 |
| Routing adverts | 0.7 |
| All others | 1.6 |

Each needs a format of its own beside that of 0.5.0. None was tried, and neither was a session's CPU.
