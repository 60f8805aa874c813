# The speed of `simulate`

## Result

The target is `district`, 21 days at file scale 1024, in 60 s on 32 cores. **It is missed: 168 s.**

`./vikela simulate district --output out --file-scale 1024`, scenario seed 2, analysis included:

| Machine | Commit | Wall | CPU | Memory |
| --- | --- | --- | --- | --- |
| 32 idle AMD EPYC cores | `dcf849b` | 168 s (165-173, 3 runs) | 2,240 s | About 8 GB after a young collection |
| A JVM limited to 2 processors and 24 GiB (`-XX:ActiveProcessorCount=2 -XX:MaxRAM=24g`), on a busy machine | `dcf849b` less one change to discovery | 959 s | 1,900 s | 12.3 GiB peak resident |

Of the 168 s, loading takes 2, analysis 7 and collector pauses 10. The rest follows the twelve
markets. They are on different days and share visitors, so each waits for the one before.

## Roofline of one replayed day

| Limit | Quantity a day | Time a day | Time for 21 days |
| --- | --- | --- | --- |
| Cryptography and hashing | 20,000 notes, 11,000 sessions: about 15 s of CPU | 0.5 s on 32 cores | 10 s |
| All processor work as written | 90 s of CPU | 2.8 s on 32 cores | 59 s |
| Dependent steps in markets | 4/7 of a market, which is 11,300 sequential batches whose slowest steps sum to 4 s | 2.3 s | 48 s |
| History | 29 MB | 0.1 s | 2 s |
| Measured | | 8.0 s | 168 s |

So 60 s needs less device work and a shorter market, both. The radio model and scheduler are about 7%
of the CPU time. `replay` adds about 100,000 durable commits a day, which run in parallel, and one
round trip for each market batch, which do not: at 1 ms a trip and 1 ms for the half that commit, the
markets alone take 200 s.

## Changes, each by itself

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

## Wrong guesses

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

The profile of device code is flat: no function has 4% of the total. The largest are AES-GCM and SHA-256,
the scan of all copies that opens a session, and each attendee's directory of the crowd. The next gains
are fewer sessions in a market and fewer exchanges in a session, which would shorten `replay` too.
