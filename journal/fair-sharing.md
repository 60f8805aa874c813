# Sharing links and buffers among senders

## Problem

Offers followed roster order, and the relay buffer was first come, first served. With a sole courier and a
daily minute at the clinic, 0.3.0 delivered 7 of a neighbor's 10 urgent notes on time beside 7,000 urgent
notes of 64 KiB, and 0 of 10 beside 9,000 routine ones to a dead handset. Both are now 10 of 10.

## Design

A flood takes three things, and each has its own rule. I did not measure them apart; `FairnessTest` has a
case for the order, the allowance and the quota.

| Resource | Rule | Rejected |
| --- | --- | --- |
| The link | Fair queueing in bytes, by sender and then by destination | Turns by note: a flood of 64 KiB notes would get 30 times a neighbor's share. Strict priority for notes to the peer: a flood to the clinic would block all that the clinic relays. |
| The buffer | A dynamic threshold: usage below a multiple of the free space | A fixed quota wastes an idle buffer on a ferry. Eviction destroys tokens. |
| Energy | Beyond 1 MiB in a session, a sender's notes may use only the files' energy | Without it, an urgent flood may use the reserve of every carrier |

Interleaving streams would have sent a 32-byte key with most notes, as only the previous note's key could
be left out. A session now remembers 256 keys, each named by its first byte.

One urgent note after 131,071 routine ones rewrote every row in one commit, and exhausted a 64 MB heap.
Only the last promoted row is written now, and loading derives the rest. A real node with that heap and
outbox survives the urgent note with two carriers linked, a restart and a restore, and then delivers all.

## Ten times the notes

With ten times the notes, 0.3.0's market did harm, probably because it always debited full batches there. Each added
note here repeats one of the scenario's on a random day. `clinic`, seed 1, 14 days, no files, at cc236bc:

| Urgent 24 h ratio | As generated | Ten times | `market`, seed 1 |
| --- | --- | --- | --- |
| `ideal` | 0.921 | 0.918 | |
| **`android`** | 0.916 | 0.907 | 0.780 |
| A session in a crowd stops relaying routine notes after 8 s | 0.921 | 0.905 | 0.774 |
| That, and copies with more tokens get a larger share | | 0.912 | 0.743 |

I expected routine backlogs to crowd urgent exchanges out of a Bluetooth market. Neither remedy gains in all
columns, so neither was kept.

In a market of 60 devices, a note was once copied 216 times, as if tokens circled among carriers. I tried a
carrier that declines, in a crowd, a routine note that it passed on in the last two hours. By then other
changes had brought the count to 31.3, and the rule only to 31.0, so it was not kept either.

## Result

Reference ward, seed 31, at 382f439:

| Figure | Value |
| --- | --- |
| Others' urgent 24 h share beside the urgent flood, and the routine one, over that without | 0.999, 0.998 |
| 24 h ratio on `ideal` with no files: as generated; ten times the notes | 0.910; 0.901 |
| 24 h share at ten times the notes: with the market; without it | 0.572; 0.531 |

The flood figure covers the whole ward, not the flooder's village alone. Without the market the ratio is
0.909, because the oracle loses more than we do.
