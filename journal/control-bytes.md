# Control bytes in a session

The target is a median under 4 KB, with a goal of 1 KB. Everything but the app's plaintext counts as
control, the cipher's tag included. `ward` (seed 1, with files) measured 4,575 bytes at 5e497d9.
[The second pass](#the-second-pass) has later figures. **The goal is out of reach.**

Figures are from `./vikela simulate --file-scale 1024` on seed 1; the breakdowns are means from temporary
counters. Other parts changed in between, so compare within a row. The urgent 24 h ratio on `clinic`
moves by about 0.01 with any change.

| Change | Scenario | Median before | After | Cost |
| --- | --- | --- | --- | --- |
| [Receipt tokens](receipts.md), and headers coded against the previous note (e730b8e) | `clinic`, no files | 8,895 | 4,991 | None; includes a refit of the router. Header coding alone saves about 5 of 87 bytes a transfer. |
| One HPKE context for a stream; a repeated key is omitted (289503f) | the same | 4,607 | 4,319 | None |
| No urgency hints (00ab845) | the same | 4,319 | 4,095 | None: ratio 0.859 to 0.872 |
| Ids that start with the key's tag, and a key cache (db11211) | `ward`, files | 6,047 | 5,087 | Receipts of 96 bits instead of 128 |

**Urgency hints** named the stream and sequence of each offered urgent note, so that a peer that took no
token could still promote its predecessors. They cost 200 bytes and did not lower the number of blocked
notes (89 with, 77 without).

**The key cache.** Only 30% of transfers followed a note of the same stream. Asking about keys with a
separate tag in each offer would have cost an estimated half of the saving. With the tag inside the id
the question is free, a run of one stream's notes is offered at one byte each, and the id's first four
bytes need not be sent. Keys sent fell from 41 to 13 a session.

**Short ids** collide: a ferry missed 2 of 100,000 notes with 32-bit prefixes. Large buffers now offer
whole ids, and an answer that turns out to be about another note is followed by a full transfer.

## Rejected: moving old copies less

A penalty in the router's score for a new holder of a routine copy:

| Penalty | Scenario | Median | Routine ratio | Urgent 72 h ratio |
| --- | --- | --- | --- | --- |
| None | `clinic` | 4,319 | 1.000 | 0.993 |
| 1.5 a day after 36 h | `clinic` | 4,031 | 0.998 | 0.996 |
| 1 a day after 24 h, urgent too | `clinic` | 3,775 | 0.996 | 0.982 |
| None | `ward` | 5,087 | 1.000 | 0.981 |
| 1.5 a day after 36 h | `ward` | 4,735 | 0.991 | 0.980 |

It looked free on `clinic`, but on `ward` it loses one routine note in a hundred. A routine copy limit of
6 halves the bytes, and drops the urgent 24 h ratio from 0.83 to 0.70, because predecessors then block.

## What remained after the first pass

| Part of a mean session on `ward` | Bytes |
| --- | --- |
| 53 notes at 54 bytes: tag 16, digest 12, key 6, header, age, tokens and length 20 | 2,850 |
| Offers, answers and results | 740 |
| Files | 690 |
| Receipts toward senders | 490 |
| Routing and discovery | 500 |

Twenty of the 53 notes are already delivered. Tags and digests alone are 1,480 bytes, so 1 KB needs a
router that makes a small fraction of the copies. All of this is 3% of the 160 KB of bodies beside it.

## The second pass

These scenarios come from the reference generator, on which `ward` measured 3,823 bytes at 940017d and
3,711 at 311d33f, with one more carrier for each note and before any cut in the file channel.

| Change, on `clinic` with no files | Median before | After | Kept |
| --- | --- | --- | --- |
| Header deltas continue across a session's messages (5af69f9) | 2,959 | 2,943 | Yes |
| [Cursor reports](stale-copies.md), their own bytes included (0795a83) | 2,943 | 2,927 | Yes |
| Headers coded by field instead of by byte; receipts in replies without their prefix (594339b) | 2,927 | 2,799 | Yes |
| Frames of 128 KiB instead of 24 | 2,799 | 2,847 | No: 2% off the total, nothing off the median, and a cut loses more |
| A cache of 16,384 keys instead of 2,048 (`ward`, no files) | 2,911 | 2,911 | No |

One direction of a session on `ward` with no files, at 937c3d0. The second column is the mean of the
directions between the 40th and the 60th percentile.

| Part | Mean | Near the median |
| --- | --- | --- |
| Notes moved | 20.9 | 10.9 |
| Transfers, bytes | 1,032 | 562 |
| Offers, answers and results | 288 | 192 |
| Receipts toward senders | 209 | 102 |
| Cursor reports | 100 | 51 |
| Routing and discovery | 260 | 260 |

A moved note costs 50 bytes: 29 for tag, digest and content type, 9 for its key on average, and 12 for the
rest. The 29 alone are 630 bytes of a median session.

**Not built: the tag as the receipt.** If the receipt's secret were the GCM tag, the digest would
authenticate the note and the tag need not travel: about 350 bytes off the median. It would shorten the
authenticator from 128 to 96 bits, leave the standard HPKE ciphertext, and need a second stored format.

**Useless offers.** Of the 55 copies in a mean offer, 23 are last tokens of a note that the peer also holds
with one token. Any summary of the peer's 300 or more copies costs more than those 90 bytes.
