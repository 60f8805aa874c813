# The speed of `simulate`

## Result

The target is `district`, 21 days at file scale 1024, in 60 s on 32 cores. **It is missed: 85 s.**

`./vikela simulate district --output out --file-scale 1024`, scenario seed 2, analysis included:

| Machine | Commit | Wall | CPU | Memory |
| --- | --- | --- | --- | --- |
| 32 idle AMD EPYC cores | `dcf849b` | 168 s (165-173, 3 runs) | 2,240 s | About 8 GB after a young collection |
| The same | `2099b87` | 85 s (80-89, 3 runs) | 2,040 s, spinning included | Not measured |
| A JVM limited to 2 processors and 24 GiB (`-XX:ActiveProcessorCount=2 -XX:MaxRAM=24g`), on a busy machine | `dcf849b` less one change to discovery | 959 s | 1,900 s | 12.3 GiB peak resident |
| The same | `4a780d6` | 697 s | 1,400 s | 10.0 GiB peak resident |

Timed alternately with the `baseline` tag on 32 idle cores, `4929481` simulates the first 3 days without
files in 12.1 s (12.0-12.5) against 36.7 s (34.9-45.4), a ratio of 0.33.

The twelve markets are on different days and share visitors, so each waits for the one before.
[The critical path of a market](market-critical-path.md) has the designs that would shorten it.

## Roofline

One run of 80 s (`8f777de`, seed 1, 32 idle cores, `-Xmx30g`, 20 spinning workers), with timers around
each batch. Its 5.8 s of collector pauses are spread over the rows.

| Part | For 21 days | For one day | What bounds it |
| --- | --- | --- | --- |
| The slowest step of each of 131,000 market batches | 39 s | 1.9 s | One thread, mostly waiting for memory |
| The rest of those batches | 10 s | 0.5 s | Batches with more steps than threads, and most pauses |
| The radio model between them | 13 s | 0.6 s | One thread for frames and commands |
| Loading, compilation, and the 2.4 days before the first market | 6 s | 0.3 s | The JIT compiler |
| Village work that no market hides | 6 s | 0.3 s | 32 cores |
| Analysis | 6 s | 0.3 s | About 65 s of CPU, in code that is not compiled yet |

At `dcf849b`, cryptography and hashing needed about 15 s of CPU a day, or 10 s of the run on 32 cores, and the history
29 MB a day, or 2 s. Neither binds. The first row is the limit for these protocols: with it alone, 60 s
leaves 21 s for rows that take 41 s.

## From 168 s, each change by itself

"Four days" is the start of `district`, seed 1, with two markets, on 32 idle cores; "to the second
market" stops 10 virtual minutes after it, with no analysis. Each is one run, so I treat a
difference under 5% as noise. "Path" is a share of the samples in each batch's slowest step.

| Change | Measured on | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Together: a pool with ranks, a step queue in one array so that a batch's bookkeeping is parallel, rows under primitive keys, 32-bit references, a large initial heap, overlapped loading and analysis, and the note buffer's flat arrays | Four days; of it collector pauses | 41.4 s; 4.1 s | 22.9 s; 1.1 s | Yes. The first figure was a machine's first run, which overstates the gain by up to 8 s. |
| Highest rank first, against first come, first served | 21 days, time between markets | 9.3 s | 4.6 s | Yes. The overlapped work slows the markets, and the net gain is within the noise. |
| 16 threads instead of 32 that all spin and yield | Four days; CPU | 22.9 s; 540 s | 19.7 s; 279 s | As a limit of 16 on spinning workers |
| 8, 12, 16 or 24 workers that spin and rarely yield | To the second market | 20.1 s | 19.5, 18.8, 19.3 s | 16 |
| Each device on one thread, with stealing | The same | 19.5 s | 19.5 s | No; it is in `3d1f393` |
| Lower thresholds for the optimizing compiler | The same | 18.6 s | 18.3 s | Yes; within the noise |
| No tiered compilation | The same | 18.6 s | 17.8 s | No: within the noise, and not tried on 2 cores |
| The JVM's default inlining | Four days | 22.9 s | 26.2 s | No |
| A 30 GiB heap with 8-byte alignment, against 62 GiB with 16 | To the second market | 18.6 s | 17.4 s | No: the default must also hold larger scenarios |
| A young generation of an eighth of the heap, promoting after one collection | The same | 18.6 s | 19.1 s | No |
| More inlining; no tiered compilation with 24 spinning workers and immediate promotion; fixed small survivor spaces with 32 collector threads and more prefetching | 21 days with fewer partner rounds, `-Xmx30g` | 66.4 s | 65.0; 64.2; 63.7 s | No: within the noise |
| The oracle is computed while the run is planned | Not timed by itself | | | Yes |
| One X25519 for both ends of a pair | Path | 8.0% | 5.6% | Yes |
| Neighbors and a crowd's directory in flat arrays | Path | 9.2% | 6.6% | Yes |
| The coordinator caches decoded inventories, and values a title only when its bound reaches the head of the queue | Path | 14.8% | 10.3% | Yes; ties may break differently |
| A broadcast's whole chunks are verified at once | Path | 3.2% | 3.3% | Yes, for a third of the hashes; the slowest receiver gains nothing |
| A commit's values are interned in three short loops | Path | 4.0% | 2.4% and 3.5% in two profiles | Yes |

Over the same commits the device code got flat arrays, fewer copies of each body and fewer exchanges,
which the other entries describe.

### Wrong guesses

- I expected depth-first order to keep a village in the processor's cache. It took 92.3 s of CPU
  against 93.2 s. Thread affinity in markets failed in the same way: a step mostly reads state that no
  recent step has touched.
- `-XX:MaxRAMPercentage=75` had silently turned off 32-bit references on any machine above 43 GiB.
- The first run on a new virtual machine is 7 to 10 s slower than the next, with 100 s more system
  time, probably because the host maps each page at its first touch.
- To touch fewer pages I stopped the young generation from growing. It could still shrink, and one run
  from a small initial heap ended with 4 MB of eden, ten times slower. It grows again, up to a sixth of
  the default heap; a run with the same heap options kept 514 MB or more.
- Total CPU time is not the limit. Villages take about a second for each day, and half of them run
  during a market.

## Down to 168 s, each change by itself

"One market" is the first 2.5 or 3 days of `market`, seed 1. Its critical path is the sum over batches
of the slowest step's thread CPU time, or of 1/32 of the batch if that is more.

| Change | Measured on | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Batch the steps due within one latency | One market, sequential batches | 112,000 distinct step times | 41,100 | Yes |
| Less inlining: `InlineSmallCode=1000`, `MaxInlineLevel=9` | `market`, 4 threads, CPU (of it the JIT compiler) | 172 s (65 s) | 143 s (43 s) | No |
| Still less: 500, 6 and `FreqInlineSize=80` | The same | 172 s (65 s) | 112 s (16 s) | Yes |
| Deliver frames once per round of 4 ms, or 16 ms, for each backlogged sender | One market, batches and path | 41,100, 6.7 s | 17,400, 4.2 s; 12,500, 3.9 s | No: it changes the radio's latency |
| A device in a crowd asks its radio to coalesce link events for 250 ms | The same; fewer sessions came in between | 41,100, 6.7 s | 13,000, 4.1 s | Yes |
| For 500 ms | The same | 13,000, 4.1 s | 12,300, 3.6 s | No |
| Coalesce the completion of short sends too | `district`, 32 cores, wall | 168 s (154-293) | 168 s (165-173) | Yes, for `replay`: 1,770 such batches a market became 460 |
| Then for 1 s | One market, batches and path | 11,300, 3.9 s | 9,700, 3.4 s | No |
| Helper threads spin for 1 ms between batches | 4 days of `district`, 32 cores, wall | 58.7 s (53.9-65.4) | 54.3 s (51.4-54.6), 18% more user CPU | Yes, from 6 threads; the gain is within the noise |
| Huge pages and a fixed 16 GB young generation | The same | 54.3 s (51.4-54.6) | 42.4 s (38.5-48.4) | Huge pages only, not timed alone; a fixed size does not suit small machines |
| Match beacons, resolve bursts and settle ledgers in parallel | One market, 32 cores, wall without analysis | 18.7 s (18.5-28.1) | 14.0 s (13.7-14.4), equal history | Yes |

Coalescing is the device's own request, and the model charges it for the longer links. It moved the
requested bytes received in one market from 68.7 to 68.6 GB, and mean transfer power from 1.9 to 2.0 mW;
all 25 urgent notes still arrived within 120 s.

Two changes were not timed by themselves: in-memory disks share equal chunks and sealed notes (2% of
the CPU time, against 6 GB of full caches at this scale), and busy threads help with a market's batch
before their own next step.

### Wrong guesses

- I expected beacons and idle energy to dominate. With crowd mode they are 3% together. The JIT
  compiler, which I had not considered, was 38% of a short run.
- I expected sessions that start together to run in parallel. With one dialling round every 80 s, a
  market went only from 45,800 to 41,100 batches: the sessions share the channel, so their frames end
  one after another.
- A small share of the total hid a large share of the critical path. The engine was 45% of a market's
  path, because it was the only part on one thread.
- Wall times on a machine with a load of 50 to 70 showed no gain from spinning or huge pages. Only CPU
  times and batch counts were usable there.

## What remains

The path's profile is flat: X25519 and AES-GCM have 6% each, and no other function more than 3%. The
same steps took 2.9 s for each market at a load of about 15 and 5.1 s when the machine was busier, which
points to memory latency. Reaching 60 s takes fewer sessions or exchanges in a market.
