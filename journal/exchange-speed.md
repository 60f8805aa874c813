# The cost of the note exchange

Handling the message channel was 18% of the CPU time of `ward` at 940017d, and its round trips set the
length of a market. Scenarios are from the reference generator, seed 1. The machine was shared, and equal
runs differed by a third in CPU time, so the figures are shares of a profile, or counts.

## CPU

A step starts with a cold cache, so the floor for opening a session is one overlapped miss for each of its
350 copies. The code took several dependent misses for each, and one for each of 1,400 receipts. Shares
are of all samples of `clinic` with no files, callees included.

| Change | Function | Before | After |
| --- | --- | --- | --- |
| One sorted array instead of a tree of streams (5af69f9) | The scan that opens a session | 6.9% | 5.9% |
| A short first loop loads the copies, then the router sees them (db26e2f, measured with a tenth fewer copies) | The same | 5.9% | 3.6% |
| An array of recipients beside the receipts | `RumorLog.fillPage` | 3.8% | 1.8% |
| Fingerprints beside the slots of the id table | `IdIndex.findSlot` | 3.2% | 2.2% |
| One copy of a received body instead of three | `NoteDeltaCodec.readNote` | 2.0% | 1.2% |
| A receipt is hashed once; a context derives its keys once; no provider look-up | SHA-256 and HMAC | 1.6% | 0.7% |

I expected the flat array to remove the scan's cost. It did little by itself, because the router's call
between two loads kept the misses from overlapping. What remains of the scan is mostly that call.

X25519 for notes is 1 to 2% of `simulate`: five operations for each stream, not for each note.

## Round trips

Sequential batches of three or more steps, in the first 2.6 days of `ward` with files, which have one market.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| A commit debits 512 KiB instead of 128 | 6,395 | 6,127 | Yes |
| In a crowd, a routine copy that arrives is not offered on the other open links | 6,127 | 5,978 | |
| Nor an urgent one, unless the peer is its destination (two run seeds, later code) | 5,991; 5,961 | 5,465; 5,350 | Yes |
| Nor a receipt | 5,465; 5,350 | 5,367; 5,367 | No |

Frames of 128 KiB instead of 24 saved no steps on `clinic`. The sweep of expired copies no longer forces a
commit, which it did up to six times a day on each device; that was not measured by itself.

## Large batches failed on slow links

A cut destroys the tokens of the batch in flight. With every contact of `clinic` at 10 kB/s, and no
markets or files:

| Batch | Urgent 24 h ratio | 72 h ratio | Shown but never confirmed |
| --- | --- | --- | --- |
| 128 KiB | 0.652 | 0.816 | 2.2% |
| 512 KiB | 0.623 | 0.755 | 5.7% |
| **Sized from the time to an acknowledgement** (311d33f) | 0.669 | 0.861 | 0.7% |

On the default radio the sizing changed the number of batches by 1% or less.

## Large buffers

`mvn -pl core test -Dtest=LargeBufferBenchmark`, two alternating runs of each commit at a load of 50, on
an in-memory store. A session's time covers both ends.

| Commit | Stored notes | Send, µs | Heap, MB | Session that offers none, ms | All, ms |
| --- | --- | --- | --- | --- | --- |
| 940017d | 10,000 | 119-128 | 1.5 | 6.0-7.5 | 27-41 |
| 937c3d0 | 10,000 | 104-107 | 1.8 | 1.8-2.1 | 21-27 |
| 940017d | 100,000 | 45-58 | 14 | 11-21 | 70-99 |
| 937c3d0 | 100,000 | 46-59 | 20 | 13-26 | 134-151 |

The layout suits the hundreds to thousands of copies that devices hold. At 100,000 it costs 6 MB more, and
offering everything is slower.
