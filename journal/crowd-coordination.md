# Coordinating a crowd

This design was removed in 0.4.0, because no stock handset can run it. Commit `aed708b` has the code;
see [its successor](crowd-admission.md).

Figures are from `./vikela simulate SCENARIO --file-scale 1024`. Unless a line says otherwise, ours
are at 48abb7e and the baselines at b393f57. Tuning used seed 1.
[crowd-partners.md](crowd-partners.md) covers notes and [crowd-broadcast.md](crowd-broadcast.md) files.

## The collapse

`market`, seed 2: 400 devices for 7,200 s, of which 319 request a new 200 MB video.

| `crowd` | sessions in the run | control airtime | requested bytes | video whole | urgent in 120 s | radios exhausted |
| --- | --- | --- | --- | --- | --- | --- |
| `pairwise` | 300,602 | 4,349 s | 0.04 GB | 0% | 4 of 19 | 24 |
| `capped` | 16,457 | 1,872 s | 0.24 GB | 0% | 10 of 19 | 0 |
| ours | 20,829 | 84 s | 68.1 GB | 99.7% | 19 of 19 | 0 |

Under `pairwise` the market does harm: the urgent 24 h share of the whole run is 27.5%, against 56.2%.
Capping partners leaves every device on its village beacon schedule, and gives a holder no way to
find one destination among 400.

## Design

Three ways for members to report to a coordinator were compared on paper; only the last was built.

| reports travel in | why, or why not |
| --- | --- |
| Sessions | 8 links and 2 s of set-up allow about 3 reports a second, so a new coordinator would need 2 minutes to relearn the crowd. The limit is 30 s. |
| Small broadcasts | They reach nobody under `ble-wifi`, and each one is a step of every device that is awake. |
| Beacons in a shared window | They work on every profile. Everybody hears them, so any member can coordinate the next round with no transfer of state. The price is 180 bytes for each report. |

Urgent notes do not depend on the coordinator at all. If everybody beaconed every 30 s, so that a late
arrival learned who is present in time, beacons alone would take 48 s. Instead a newcomer pages the
destinations it needs, and steady members beacon about every 10 minutes.

## Results

| `market` seed | control | requested bytes | video whole | forms requested and met | urgent in 120 s | stall after killing the broadcaster / coordinator |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 84.4 s, 1.17% | 68.1 GB | 99.7% | 66 of 70 | 19 of 19 | 17.0 / 20.2 s |
| 3 | 81.6 s, 1.13% | 70.4 GB | 97.5% | 55 of 66 | 19 of 19 | 14.3 / 14.4 s |
| 4 | 84.7 s, 1.18% | 70.2 GB | 99.1% | 71 of 82 | 19 of 19 | 24.3 / 0.9 s |
| 2, `ble-wifi` | 93.8 s, 1.30% | 7.3 GB | 5.0% | 58 of 63 | 19 of 19 | not measured |
| 3, `ble-wifi` | 90.6 s, 1.26% | 8.2 GB | 6.6% | not counted | 19 of 19 | not measured |
| 4, `ble-wifi` | 90.0 s, 1.25% | 7.3 GB | 6.3% | not counted | 18 of 18 | not measured |

None of the six runs has a violation or an exhausted radio, and after six days 96.7% or more of the
titles are on 3 devices in 2 villages. `replay --devices-per-process 240 --replayers 1` gives the same
commit digest as `simulate` on the three default runs. The goal of 1% control airtime is missed by
choice: 72.2 s was reached on seed 1 with fewer partners, at a cost in urgent notes.

A stall is the longest time without file content on the air in the 5 minutes after a crash. The crash
came 0.1 s into the first burst after minute 20, and was injected in simulation with the harness of
`CrowdTransferTest`. With no crash, the longest such time from minute 15 to 90 is 32, 40 and 21 s; the
cause was not traced.

Sizes: `scenario generate market --seed 2 --days 3 --market-size N`, with `--devices 1200 --villages 10`
for 1,000. The demand is the size of all requests that were open in the market, held there or not. It
is the roofline at every size, because one broadcast serves every requester.

| devices | control, `pairwise` | control, ours | for each device | bytes, `pairwise` | bytes, ours | demand | video whole |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 19.8 s | 19.8 s | 4.0 s | 0.63 GB | 0.63 GB | 0.78 GB | 100% |
| 20 | 111 s | 19.6 s | 0.98 s | 0.35 GB | 3.13 GB | 3.27 GB | 100% |
| 100 | 774 s | 47.8 s | 0.48 s | 0.45 GB | 17.6 GB | 18.7 GB | 100% |
| 400 | 4,162 s | 82.4 s | 0.21 s | 0.05 GB | 68.1 GB | 77.2 GB | 98.4% |
| 1,000 | 6,363 s | 154 s | 0.15 s | 0.00 GB | 173 GB | 195 GB | 91.7% |

Five devices form no crowd, so both policies give the same history (both at 48abb7e). On the SFHH
trace, where neighbors change every few seconds, an early version caught 99.6% of contacts against
99.7% for `pairwise`, with the same urgent share.

## What went wrong

- **A second collapse at 1,000 devices.** The first version (2b40919) worked at 400. At 1,000, devices
  that arrived together each dialed 8 neighbors before they had counted 12, and later up to 600 dialed
  in one partner round. Sessions lasted 57 s. Closing such early sessions as they open, together with
  a limit of 120 dials a round, took control from 210 to 153 s, urgent notes in time from 92.7 to 100%
  and the video from 68 to 90%. The two changes were not measured apart.
- **The size estimate swung between 124 and 550** among 400 devices, because intervals that depend on
  it synchronize. It still decides when to leave, but intervals now follow the directory's size.
- **Dialing at one instant does not make sessions parallel in a replay.** They share the channel, so
  their frames still end one after another: 44,000 sequential batches of steps in a market. Coalescing
  link events on a 250 ms grid brought that to 13,000.
