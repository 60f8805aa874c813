# The database is a copy-on-write B+ tree

## Problem

SQLite has no page checksums, and leaves old cells in its pages. So the store read the whole file before each checkpoint,
and twice more for each erasure, and a repair needed room for a second file. At 200,000 notes of 3 kB:

| | 20,000 notes | 200,000 notes |
| --- | --- | --- |
| Bytes read for each received note | 90 kB | 1,949 kB |
| Deleting one note | | 1.2 s, 2,966 MB read |
| Disk for each note | | 10.3 kB, half of it the reserve |

That is the commit before this change. Release 0.5.0 read 1,837 kB a note at that size.

## Options

Only the last was built. The first has a measured bound; the others are argued.

| Option | Verdict |
| --- | --- |
| Keep SQLite, and check and scrub the pages that its journal names | The journal omits reused free pages, and a repair still needs a second file. The database alone was 5.1 kB a note, 1.6 times the note, before any reserve. |
| Several SQLite files, by key range | Tables with random keys touch every file at each checkpoint, and a small store pays for several. |
| An LSM engine, such as RocksDB | Old values stay in older runs, so an erasure is a compaction. It keeps one copy of each key. |
| LMDB or MVStore | One copy of each key, and no way to name the rows that a bad sector cost |
| **A copy-on-write B+ tree whose nodes have the layout of a log record** | Chosen |

## Design

A node is its header, its blobs, padding and its header again. The header has the keys and the small values, so the promise
on damaged flash follows from the layout, as it does in the log. A parent has its child's checksum.

- **A leaf owns its blobs.** A separate heap of blobs was the first sketch. Erasing one there means either writing into a sector
  with live neighbours, or a map from sectors back to keys. Here all garbage is whole free sectors.
- **Nothing about free space is stored.** A start derives it from the interior nodes. It takes every free sector as dirty, so
  an interrupted transaction needs no record, and the first erasure reads them all.
- **A checkpoint may be several transactions,** each of which replaces at most 8 MiB. The log's rows take precedence until the last
  one changes the salt. That bounds the reserve.
- **A repair keeps the intact leaves** and writes new interior nodes. If both copies of a node are lost, it searches the free
  sectors for leaves in that range of keys.
- **The first sector is a read-only SQLite file** of format 3. Without it, 0.5.0 would take the store for a damaged one and replace it.
  The builds of 0.4.0 and 0.5.0 refuse an upgraded store by its version, and 0.3.0 by its roster; none changes a byte.

What it costs: the project now maintains a tree, about 1,300 lines. SQLite remains, to read earlier releases' stores. The two copies
of a leaf of small rows are in adjacent sectors, as in the log; SQLite's were in different pages. A store whose rows could not be converted
for lack of space no longer opens under 0.5.0. A repair reads the whole file, and an erasure that finds the file half
free compacts it before it returns.

## Each change by itself

Real nodes on loopback, notes of 1 to 5 kB, 200,000 in the inbox. These are single runs on a machine of 32 cores with a load of 30 to 130,
so byte counts and CPU are more reliable than wall time.

| | Before | The tree | Then [the term index](term-index.md) |
| --- | --- | --- | --- |
| CPU for a received note at 40,000 and 200,000 notes, µs | 597, 1,105 | 529, 449 | |
| Read for a note | 1,949 kB | 7.9 kB | 5.4 kB |
| Written for a note | 20.6 kB | 9.3 kB | 8.7 kB |
| Deleting a note | 1.23 s | 0.048 s | |
| Start | 5.3 s | 2.2 s | |
| Disk for a note of 3,133 stored bytes | 10,389 | 4,864 | 4,194 |

Zeroing only the part of the log that was written since the last erasure then cut a deletion's reads from 5.3 MB to 0.6.

A replay of `clinic` for 10 days, 375 devices, both builds at once, each stopped at 95% by a time limit:

| | Before | The tree |
| --- | --- | --- |
| The store's CPU, over that of device code | 150 / 239 s | 133 / 226 s |
| Disk a device: database, journal, log | 3.4, 1.4, 6.5 MB | 3.7, 0, 6.4 MB |
| Open files of a store | 3 | 2 |

A small store's cost is its log and its syncs, which did not change. A shorter log was not tried.

## Ingest

After the tree, half of the device thread's time was signatures, and [compression](note-compression.md) then added as much again.
`NoteCipher.runWithOpenedNotes` hands the notes of one record to the host's task runner, and uses the results in order.
With compression, the frames that had arrived held 450 notes on average, and status calls waited 0.4 s, so a step now takes at most 128 KiB of small frames.

Against release 0.5.0, alternately on an idle machine, for the second 20,000 notes. This build also decompresses them.

| | 0.5.0 | Now |
| --- | --- | --- |
| Notes a second | 3,027, 2,682, 2,830 | 4,180, 4,061, 4,296 |
| Over one core's cryptography, which omits decompression | 0.34, 0.27, 0.29 | 0.43, 0.43, 0.45 |
| CPU a note, µs | 358, 406, 386 | 630, 638, 621 |
| Slowest status call, ms | 166, 234, 252 | 107, 102, 86 |
| Deleting a note, ms | 184, 189, 185 | 14, 11, 15 |
| Discarding a draft, ms | 159, 178, 169 | 18, 12, 14 |

The aim was 0.6, and it is missed. The parallel stage ends in a barrier for each record, and on a busy machine its slowest thread
takes most of the gain: at a load of 40, ingest was 1,750 to 2,190 notes a second with it and compression, and 1,330 to 1,840 with neither.
What remains on the device's thread is that wait, the serial collector's pauses in a young generation of 24 MB, and parsing each
submission's header. Opening the next record while this one is stored would need a task runner that does not wait. It was not built.

## 200,000 notes

Real senders load a real carrier with 20,000 notes at a time, and its contact with the hospital is timed. On an idle machine:

| | Measured | Required; goal |
| --- | --- | --- |
| Ingest over one core's cryptography | 4,204 / 9,712 = 0.43 | 0.6; 1 |
| That over the first 20,000, which include compilation; over the second 20,000 | 1.41; 0.99 | 0.9; 1 |
| Deleting a note; a draft | 13, 23, 25 ms; 10, 13, 12 ms | 100; 50 |
| Slowest search, the first after a start | 0.16, 0.20, 0.24 s | 0.5; 0.3 |
| Export | 44.2, 44.6, 52.9 s | 60; 45 |
| Disk over a note's 3,133 stored bytes | 1.33 | 1.6; 1.3 |

Alternately with 0.5.0 at a load of about 100, the new store having 240,000 notes and the old 200,000. The export was not timed so.

| | 0.5.0 | Now |
| --- | --- | --- |
| Deleting a note, median of five | 1.13, 1.30, 1.18 s | 0.04, 0.06, 0.08 s |
| An absent word of two letters | 29, 24, 23 s | 0.12, 0.14, 0.15 s |
| Start | 4.6, 3.9, 3.8 s | 2.7, 2.5, 2.7 s |
| Disk a note | 9.3 kB | 4.2 kB |

That store of 0.5.0 then took 79 s to upgrade. Its searches took 11 to 19 s while the index was being rebuilt.

## 1.8 million notes

`HospitalBenchmark` delivered 1,782,000 notes from 2,970 senders, and a real node then took 20,000 more from a carrier.
The machine had 32 cores and a load of 150 to 170 from other jobs. No idle machine was measured at this size.

| | Time | Slowest other call |
| --- | --- | --- |
| Start | 2.7 s; 4.9 s | |
| Indexing all notes, in the background | 727 s | 0.37 s |
| Receiving | 1,023 notes a second; 5.8 kB read for each | 0.70 s |
| Deleting a note, five times | 0.49, 0.06, 0.03, 0.05, 0.08 s | The same |
| An absent word of two letters | 1.3 to 1.8 s | 0.02 s |
| A name, twice | 24 s, 3.7 s | 0.24 s |

The store took 4,490 bytes a note, and the node 79 MB of live heap. The aim was that no call waits 0.2 s, and this run misses it.
At 240,000 notes and a load of 86, full collections paused the node for up to 0.17 s, and this heap is three times that one.
The first name search was not profiled.

A second run, at 1,822,000 notes, received 1,296 a second with a slowest call of 0.71 s. It deleted in 0.04 to 0.15 s, and found a name in 4.2 and 2.4 s,
while no other call waited over 0.13 s. At 200,000 notes, the slowest call during ingest was 0.3 to 0.9 s on this machine, and 0.10 s on an idle one.
