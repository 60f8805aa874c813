# Replay speed

The target is `district` (21 days, file scale 1024) in 5 minutes on 32 cores. **It takes 274 s**, down from 385 to 407 s,
and 238 s at `f3c8b1a` on another machine.
Each figure is one run unless stated; equal runs on these virtual machines differed by up to 15%.

`./vikela replay district --output out --file-scale 1024`, scenario seed 2, analysis included:

| commit | machine | replayers, hosts | wall | CPU | written |
| --- | --- | --- | --- | --- | --- |
| `aeae0ac` | 32 shared cores | 4, of 400 devices each | 1,172 s | | about 150 GB |
| `e439613` | 32 idle AMD EPYC cores | 1, 1 (the default) | 385 s | 6,125 s, polling included | 140 GB in 7.9 million requests |
| `399afb2` | Another machine with 32 nearly idle cores | 1, 1 (the default) | 407 s | 7,275 s, polling included | |
| `2d8111a` | 32 idle AMD EPYC cores, instrumented, 256 batches in flight | 1, 1 (the default) | 306 s | 5,569 s, polling included | 130 GB in 5.3 million requests |
| `b926217` | 32 idle AMD EPYC cores, the machine's first run | 1, 1 (the default) | **274 s** | 4,974 s, polling included | 123 GB in 5.0 million requests |
| `d877ee1` | Pinned to 2 shared cores | 1, 1 (the default) | 2,018 s | 3,592 s | 126 GB, without file system metadata |
| Shortly before `1480f36`, with its changes | Pinned to 2 shared cores | 1, 1 (the default) | 1,486 s | 2,564 s | |

The first two rows differ in machine load, and in the device code and engine too. At `e439613` the commit
digest and all four result files equal those of `simulate`. Halving the partner rounds, by `399afb2`, was
expected to bring it near 300 s, and showed no gain on that machine. At `b926217` the digest and result files again equal those of `simulate`. The 2-core runs sized their heaps for 24 GiB, and
peaked at 14.7 and 17.3 GiB resident; their page cache was not limited.

## Roofline at `b926217`

Markets and villages use one disk queue, and overlapping them gains nothing, so their times add up.
The parts come from instrumented runs of 3.5 days, and from the disk's counters in the whole run.

| part | measured | limit | what sets the limit |
| --- | --- | --- | --- |
| 12 markets | About 105 s | About 60 s | 3.3 s each in `simulate`, and 1.7 s of syncs in sequence |
| Villages, while the disk is fast | About 110 s | About 105 s | 110 GB at 1.05 GB/s, in 35,000 requests a second |
| Added by periods in which the disk is slow | About 45 s | 0 | For about 75 s it wrote 430 MB/s with a queue of 100 |
| Creating 3,000 stores, and the analysis | About 14 s | | |

The slow periods came on each of four machines, and we did not find their
cause. **A disk that is always that slow would need about 375 s.** The next gain is therefore in
bytes. Estimated from traces, the payload is 52 GB, partial pages and inodes 12, zeros that allocate logs 15,
and SQLite with its journal 40.

## From 385 s to 274 s

The device code changed meanwhile: a market fell from 11,000 batches to 7,600, and those with a commit from
3,700 to 1,900. Whole runs therefore do not separate the changes.

| change | measured on | by itself |
| --- | --- | --- |
| [Cheaper checkpoints](storage.md#cheaper-checkpoints) | A trace of commits | 97 µs of the disk for each commit became about 61. |
| [Commits share a sync](group-commit.md) | The same trace, counted | 31% fewer syncs in villages, and 4% in markets. Not timed alone. |
| 256 batches in flight and 128 workers, for 128 and 64 | Villages, changing the limit every 2 s | About 28,000, 36,000 and 40,000 disk requests a second with 48, 128 and 320. |
| A reader with a backlog coalesces its writes | Villages between two markets | The readers' 10.6 s became 6.8 s, and the wall time stayed at 5.5 s. The first 1.08 million batches took 17.9 s against 24.3 s on another machine. |
| A worker that loses the race for a step keeps polling | One market | Nothing: 9.8 s either way. Kept because it also stops polling on a core whose worker waits for the disk. |
| 23 step threads for 19; now 22 | One market | Steps were queued for 1.4 s instead of 1.8 s. |
| 1 village batch beside a market, for 6 | Markets with 0, 6 and 16 | 12.4 s; 13 to 18 s; 25 s. The 200,000 and 550,000 batches beside them take 3 and 8 s alone. A limit of 1 lets a second gathering advance. |
| Promoting every survivor at once | Collector pauses in 3.5 days | Nothing: 2.3 s against 2.1 s. Not kept. |

Conditional card marks and computing the oracle during the run were not timed by themselves. The host's
collector still pauses for about 13 s of a run.

A market with no village beside it, in seconds:

| code | engine | request in transit | queued | last step | its commit | reply in transit |
| --- | --- | --- | --- | --- | --- | --- |
| `3ad6b05` | 2.1 | 0.9 | 2.2 | 3.6 | 3.0 | 0.8 |
| Shortly before `1480f36`, 23 step threads | 1.8 | 0.6 | 1.4 | 2.2 | 1.7 | 0.6 |

### Wrong guesses

- Filling the disk during a market was expected to hide the villages. Each sync is three dependent requests,
  so even a short queue doubles it, and the market's steps slowed by a third as well.
- Once commits were cheap, the disk was expected to remain the limit. The replayer's three readers were, at
  40 µs a batch.
- `PollingPool.Batch` and `SharedLoop` were to be merged. The latter now partitions by device and has a waiting
  publisher, so they share only `SpinWait`.

## Roofline at `e439613`

| resource | demand | limit | time |
| --- | --- | --- | --- |
| CPU without polling | About 4,000 s | 32 cores | 125 s |
| Commits | 2.19 million | 50 µs of the disk each ([storage.md](storage.md)) | 110 s |
| Bytes | 140 GB, for an estimated payload of 56 GB | 1 GB/s | 140 s |
| Slowest step of each market batch | 12 markets of 11,300 batches | 4.2 to 5.2 s a market, measured | 56 s |
| Syncs in sequence | 4,500 of those batches commit | 0.33 ms for one commit, 0.6 ms for twenty | 25 s |
| The radio model between batches | | 2.7 s a market, measured | 32 s |

The disk needs about 250 s and the markets' chain at least 113 s. Their sum is close to the measured time,
because they overlap badly: a market's syncs queue behind the villages' writes on the disk's one queue.
The next gain needs fewer commits and body moves, or fewer market batches.

A market took 20.6 s at `257615d`. Timestamps around each batch divide it:

| engine | request in transit | queued behind other steps | last step | its commit | reply in transit |
| --- | --- | --- | --- | --- | --- |
| 3.0 s | 1.3 s | 3.7 s | 4.7 s | 6.6 s | 1.3 s |

## One host, with polling threads

Times are from 32 idle cores. "A market" is the second of two, when the code is compiled.

| change | measured on | by itself |
| --- | --- | --- |
| One host by default | `clinic`, 1 day, three runs each, `940017d` against `e439613`, so with every other change | 42 hosts took 12.4 s (11.7-13.9) and 250 s of CPU; one takes 6.4 s (6.2-6.7) and 70 s. |
| Several connections to a host, so that both ends decode in parallel | A market of `ward`, 1 against 4 | 20.5 s became 18.0 s. With polling, 1 against 2 (and 14 against 20 workers): 15.9 s and 15.0 s. There are now 3. |
| Readers and workers poll for 3 ms | A market of `district` | Transit fell from 5.4 s to 2.5 s, and the median for one step from 224 to 56 µs. CPU rose by 40%. |
| Encounters are admitted by rank, 6 at a time during a market | `district`, 4.3 days | 69.5 s, and 79.5 s as a machine's first run; 75.3 s with 128 at a time, 78.7 s with 2. Kept, though within the noise. |
| A large batch is sent in nine parts | A market of `district` | Transit fell from 2.9 s to 2.5 s, and the whole run did not change (68.9 and 69.5 s; the first had 14 workers for 20). |
| A log as large as the database, up to 16 MiB, for hubs | `clinic`, about 12 days | Nothing: 10.1 GB written either way. Not kept. |
| Checkpoints in idle periods, filtered deletions, counted state bytes | [storage.md](storage.md) | 17% fewer bytes on a trace of ordinary devices. |

These were not timed by themselves: replacing a worker that waits for a sync, half as many copies of a
frame, and the JVM options of a large host (huge pages, 32-bit references, a 6 GB young generation and
more compiler threads).

### Overlapping a sync with other work

A commit takes 20 ms of virtual time, so the engine could run that far ahead of a step's sync. In a
market's recorded timeline that would hide 0.06 s of 6.3 s: devices coalesce their link events to
250 ms, and almost nothing else is due sooner. Replying at once with the frames' lengths, and after the
sync with their content, would hide at most 1.3 s, since the next tick needs the content. Neither was built.

### Wrong guesses

- The disk's limit was taken to be 400 MB/s. That was its request rate at 30 KB a commit.
- Ordinary devices predicted 52 KB written a commit, and the district wrote 64. The trace had no hub,
  and an idle checkpoint comes at 3 MiB; the difference was not divided between these causes.
- A higher scheduling priority was expected to make latency measurable on a busy machine. A market took
  38 to 51 s there, with or without polling.

## Earlier: many hosts

| commit | `district`, 21 days | machine | replayers, hosts | wall | CPU | written | peak memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e576986` (baseline) | no files | 8 cores | 2, 4 | 1,564 s | 4,889 s | | 8.0 GiB |
| `12d27af` | no files | the same machine | 2, 4 | 1,069 s | 4,306 s | 119 GB | |
| `6f0df27` | no files | another with 8 cores | 2, 4 | 1,011 s | 4,968 s | 122 GB | 11.4 GiB |
| `7d2aedd` | no files | pinned to 2 shared cores | 1, 1 | 2,564 s | 4,033 s | 115 GB | 10.8 GiB |
| `8546c8e` | file scale 1024 | 32 shared cores at load 72 | 4, 8 | 1,704 s | 7,977 s | 151 GB | 14.4 GiB |

### Roofline of a replayed day, as estimated then

Totals of the last row, divided by 21. The target allows 14 s a day.

| resource | demand a day | limit | time a day |
| --- | --- | --- | --- |
| CPU. In a profile of a host, X25519 was a third of the Java samples. | 380 s | 32 cores | 12 s |
| Bytes written | 7.2 GB | 400 MB/s, the most that this disk sustained | 18 s |
| fsync | about 100,000 (estimate) | 21,000 a second, the same with 32 or 256 threads; 4,000 with one | 5 s |
| Dependent round trips in markets | 7,100 | 0.5 ms each (estimate: two loopback round trips, a step and an fsync) | 4 s |
| Measured in markets | | 9.5 ms for each round trip, at load 72 | 68 s |
| Measured in all | | | 81 s |

So the bytes alone exceed the target on this disk, and the rest of a day is already near its limits.
A market is far from its limit. Each batch waits for the slowest of its steps, fsync included, and
within a few virtual hours every other village is waiting for somebody who was at the market. The 12
markets therefore run one after another, on about 1.5 cores, for 1,421 of the 1,704 s.

### Changes

| change | measured on | by itself |
| --- | --- | --- |
| The sender writes to the socket, with no writer thread | `tiny`, load 76 | More than 527,000 context switches became 424,000. |
| The engine continues on the thread that read the reply | the same | 424,000 became 328,000; 97 s became 90 s. |
| Both, with less JIT inlining | `tiny` with no files, idle, two runs each | 30 and 33 s became 22 and 22 s. |
| A commit log in front of SQLite | `clinic`, no files or markets | 37.8 GB written became 14.8 GB. Before it, `district` held the disk at both of its limits. |
| Devices in a crowd coalesce link events to 250 ms, and dial half as often | One market of `ward`, load 55 to 62 | 68,000 batches became 17,400; 274 s became 88 s. |
| Parallel collector and a larger young generation in packed hosts | Rows 2 and 3 above | About 5%, within the noise, for 3 GiB more. Kept because with files, serial pauses were 65 s of a host's first 200 s. |
| Transparent huge pages | `ward`, 4 days, three runs each | Nothing: 50 to 57 s against 56 to 58 s. One earlier run had suggested 15%. Not used. |
| Lower JIT thresholds for the JDK's ciphers | The same, one run | 3% of user time, within the noise. Not used. |

Packing matters because each JVM compiles the code again. For `ward` over 4 days on 8 cores:

| devices in a process | 750 | 375 | 94 | 25 | `simulate` |
| --- | --- | --- | --- | --- | --- |
| Wall time | 81 s | 76 s | 76 s | 113 s | 14 s |
| CPU time | 280 s | 353 s | 463 s | 797 s | 86 s |

### Not done

- **Replying before the fsync**, and holding the frames in the replayer until it ends, would shorten
  the batches with a commit, which take two thirds of a market. A frame would leave its device before
  it is durable, so this was rejected.
- **One log for all devices of a process** would share fsyncs, but a device's directory would no longer
  hold its state. `syncfs` over many files reached only 34,000 writes a second.
- **Waiting only for the steps that the next event depends on**, in place of the whole batch, is
  untried. In a market every transmission changes all others' share of the channel, so few steps are independent.
