# The store

A device commits before every reply and most frames, a replay opens 3,000 stores on one disk, and a
handset keeps 2 GB of files with a 64 MB heap. All figures are from a 32-core virtual machine with ext4,
at a load average of 40 to 70 from other jobs. Byte counts are repeatable; times are not, so each is
given beside a bare fsync from the same run.

## Roofline

A durable commit needs one write of its payload and one flush. This disk gave 3,000 to 4,000 bare
syncs a second on one thread and about 21,000 in all.

## First design: SQLite's own log (74873ea)

Each commit was one transaction in WAL mode with `synchronous=FULL`. That is one fsync, which looked
like the roofline. A district replay then saturated the disk's bandwidth. A commit touches about 45 rows
with random keys, so it rewrites many whole pages, and each page is written again at the checkpoint.

## Second design: a logical log in front (0572156)

A commit is one record in preallocated space, and SQLite gets only the rows that are alive when the log
is full. The test is `replay` of `clinic` for 21 days with no files and no gatherings, 375 devices in
one process: 206,351 commits. The first and last rows have identical `note_results.csv`.

| store | written (`ru_oublock`) | system CPU |
| --- | --- | --- |
| WAL | 37.8 GB | 217 s |
| Log, grown by 128 KiB writes | 39.7 GB | 137 s |
| Log, grown by 4 KiB writes (2391c70) | 14.8 GB | 128 s |

The middle row was a surprise. The likely cause is that a large write makes a large page-cache folio,
and Linux charges the whole folio each time a record dirties it. We did not measure how much of that
reached the disk. This small replay is not bound by the disk, and its wall time barely changed.

A second wrong guess was the payload: we had estimated 12 KB a commit. A trace of 14 devices' commits
showed 30.5 KB, 91% of it relayed note bodies. Replaying that trace against each variant by itself:

| variant | KB written a commit | over payload |
| --- | --- | --- |
| WAL, checkpoint at 1 MiB | 140.9 | 4.6 |
| Log of 512 KiB | 96.8 | 3.2 |
| **Log of 2 MiB** | 58.3 | 1.9 |
| Log of 4 MiB / 8 MiB | 50.9 / 49.9 | 1.7 / 1.6 |
| 2 MiB, pages of 1 KiB / 16 KiB | 56.0 / 60.7 | 1.8 / 2.0 |
| 2 MiB, `WITHOUT ROWID` | 60.1 | 2.0 |

4 MiB would save 13% and take 6 GB more disk in a district, and a larger index. We kept 2 MiB. A further
large gain has to come from moving fewer bodies.

`StoreBenchmark`, the median of three rounds:

| stores, threads | WAL: commits / bare syncs a second | log |
| --- | --- | --- |
| 64, 16 | 7,954 / 12,681 | 11,989 / 16,009 |
| 3,000, 30 | not run | 17,291 / 21,231, in 0.6 GiB resident |

## Smaller decisions

- **Chunk files.** A value of 128 KiB or more is its own file. It is written once, its space returns to
  the system, and a snapshot is a hard link. We did not measure chunks inside SQLite. A node with a 64 MB
  heap published 1.8 GB, was killed, restarted in 1.9 s and served a 200 MB file in 0.6 s.
- **Read-only open.** Recovery writes, and a frozen process still holds its locks. `inspect` therefore
  recovers a copy, which chunk files keep small.
- **The commit counter** is a second sync for each commit. Without it, a power loss followed by the
  restore of a recent snapshot would go unnoticed, so a node pays it. A replay restores snapshots only
  after a boot has repaired the counter, and uses `openWriteBack`.
- **Chained checksums.** If record 2 of 3 is damaged and a new record of the same length replaces it, an
  independent checksum would make the old record 3 valid again.

## Faults

`StoreCrashTest` passed 50 rounds of SIGSTOP, inspection and SIGKILL of a busy writer
(`-Dvikela.store.crashes=50`). On a full tmpfs a node answered 507, restarted after `kill -9` with no
free byte, and resumed when space returned; its flash held exactly the 73 acknowledged notes.

## One device with many notes (ee7400b)

`DeviceBenchmark` with `-Xmx64m`; docs/storage.md has the command. The notes are the device's own, of
2,000 bytes, for 3,000 destinations. A send seals the note and syncs twice, without HTTP.

| | 10,000 notes | 100,000 notes |
| --- | --- | --- |
| Send, p50 / p99 | 3.07 / 24.6 ms | 0.78 / 9.3 ms |
| Bare fsync between the sends | 0.84 / 11.7 ms | 0.20 / 4.0 ms |
| Load in a warm JVM | 0.34 s | 0.93 s |
| Live heap | 14.3 MB | 23.6 MB |
| First session with an empty peer, CPU of both ends | 1.06 s | 8.1 s |
| Second, third, fourth session | 0.52, 0.39, 0.04 s | 4.7, 4.7, 0.22 s |

A median send is under four bare fsyncs at either size; the disk was busier in the first column. With no
contact history, the first session copies every note, at about 80 µs each. The second and third move no
new note and still cost about 45 µs a stored note, which we have not profiled.
