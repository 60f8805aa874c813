# Replay speed

The target is `district` in 5 minutes on 32 cores. **It is missed**: the best run, with no files on 8
idle cores, took 17 minutes, and no idle 32-core machine was measured. Markets are the cause. Each
figure is one run unless stated; equal runs on these virtual machines differed by up to 15%.

| commit | `district`, 21 days | machine | replayers, hosts | wall | CPU | written | peak memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e576986` (baseline) | no files | 8 cores | 2, 4 | 1,564 s | 4,889 s | | 8.0 GiB |
| `12d27af` | no files | the same machine | 2, 4 | 1,069 s | 4,306 s | 119 GB | |
| `6f0df27` | no files | another with 8 cores | 2, 4 | 1,011 s | 4,968 s | 122 GB | 11.4 GiB |
| `7d2aedd` | no files | pinned to 2 shared cores | 1, 1 | 2,564 s | 4,033 s | 115 GB | 10.8 GiB |
| `8546c8e` | file scale 1024 | 32 shared cores at load 72 | 4, 8 | 1,704 s | 7,977 s | 151 GB | 14.4 GiB |

## Roofline of a replayed day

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

## Changes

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

## Not done

- **Replying before the fsync**, and holding the frames in the replayer until it ends, would shorten
  the batches with a commit, which take two thirds of a market. A frame would leave its device before
  it is durable, so this was rejected.
- **One log for all devices of a process** would share fsyncs, but a device's directory would no longer
  hold its state. `syncfs` over many files reached only 34,000 writes a second.
- **Waiting only for the steps that the next event depends on**, in place of the whole batch, is the
  most promising idea that is left. It is untried.
