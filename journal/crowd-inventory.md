# What a market should send

This design was removed in 0.4.0, because no stock handset can run it. Commit `aed708b` has the code;
see [its successor](crowd-admission.md).

[file-cache.md](file-cache.md) ended with market airtime as the limit, and with weights that changed
nothing. Figures here are requests unmet after 7 days on `district` seed 1 without notes, of 4,201; "tail"
is the less popular half of titles. Most runs used file scale 8192. Runs that differ only in `--seed`
differ by up to 30, so single differences under 20 say little.

## Diagnosis

At `940017d`, 595 were unmet: 426 titles never reached the requester's ten villages, 42 not its
catchment, 21 not its village, and 106 were in the village. In 268 cases the title had over 100 MB.

| cut, over 21 days | capacity | used |
| --- | --- | --- |
| One market | 7,200 s | 6,200 s |
| Couriers and the hospital | 28 GB | 18 GB, about half of it towards the hospital |
| Between the villages of a catchment | 1,380 GB | 647 GB |
| Transfer energy in a charge period | about 3,000 J | Worker 280, hospital 930, post 1,360, clinic 1,890 J |

A second throwaway model (5 s a run) had partial copies, gossip, energy classes and a
market scheduler that saw every attendee. With the product's weights it left 463 unmet, so much of the
loss was in what the coordinator could see. Three rounds of regression over 44 weights, 2,100 runs in
all, took it to 220. Removing mechanisms one at a time then showed what mattered:

| in the model | effect |
| --- | --- |
| Broadcast wherever five villages lack a title, in place of choosing | +85 |
| 10% more market airtime, before the regression | -55 |
| Learning catchments, relaying requests between villages, and six smaller rules, together | -20 |
| Relays that often meet the requester; serving partial copies; true popularity; pooled counts | each within noise |

The regression raised the weight of a village's open request from 8 times that of a cold title to 35
times. That makes over a third of later markets unicast: a village that waits gets its copy at 2 MB/s, and
the 25 that do not wait get none.

## Inventories

Beacons listed 12 offers and about 10 interests, so two visitors could not describe their village.

| how to tell the coordinator | verdict |
| --- | --- |
| Longer lists of 3-byte tags | 7 bytes for each interest; a visitor needs 30 beacons. |
| One bitmap by catalog position | One new title at any attendee invalidates everything. |
| 4 bits a title, in pages by key range (chosen) | 4 or 5 beacons. A differing title costs one page of 16. |

Only the coordinator decodes pages. Before, every member tallied the whole directory for each of its own
beacons, which was a fifth of a market's CPU time.

| change, cumulative | unmet | tail |
| --- | --- | --- |
| `940017d` | 595 | 120 |
| Inventories, and the model's weights | 473 | 109 |
| Villages without energy for a broadcast claim by unicast; 150 J, not 250, kept for sending | 448 | 103 |
| Only a request of the device's own village counts; broadcasts wait while the crowd grows | 366 | 72 |
| A 24-run factorial sweep of 20 settings; the broadcast rule and channel share below | 319 | 58 |

The fourth row was a bug that the model exposed: its marginal value of airtime was 0.5 a second, and the
product's 1.3. A village's claim is the maximum over its attendees, and one of 36 had nearly always heard
the request of a neighbouring village, so each request counted several times and justified a broadcast.

Each mechanism by itself, from 300 and 61:

| removed | unmet | tail | kept |
| --- | --- | --- | --- |
| Planning 106% of the channel, not 95% | 322 | 61 | yes |
| Extra weight for confined titles, and less for requests near expiry | 313 | 67 | yes |
| Capping a claim at the marginal value when choosing a broadcast | 311 | 64 | yes |
| Deferring broadcasts while the crowd grows | 308 | 60 | yes |
| More copies in a village for a larger requested title | 307 | 54 | no |
| Visitors with little energy taking only a share of the titles | 296 | 55 | no |
| Relaying requests for rare titles first | 293 | 60 | yes: 11% fewer bytes move |

Payload now fills 6,500-6,800 s of a market. About 100 s go before the first schedule, and most of the
rest in the last ten minutes, to assignments for devices that have left. The idle gaps of 21-40 s in
[crowd-coordination.md](crowd-coordination.md) are probably the same thing: a long unicast that does not
start holds its reservation for two rounds. That was not traced.

## Failures

- **The hospital as a multicast hub.** It uploaded as much as it delivered, so its downloads were made to
  yield. Couriers then took 6.0 GB, not 4.4, in the first two weeks, but the addition was titles that their
  catchments already had. Reverted.
- **Less parity.** 1.9 standard deviations left 12 more unmet than 2.6: a failed segment loses all of its
  missing blocks, and each village needs its own repair. It is 2.8.
- **Overlapping the bursts of a popular title.** The higher channel share took the `market` video from 99.4
  to 97.2%, since receivers pay for the overlap. Those bursts are now planned apart.
- A weight for distant villages, 2 or 4 receivers a village, and a smaller prefetch margin gained nothing.

## A publisher without energy

A publisher that had served other downloads all morning could not send its new video. It may now use the
overdraft of a device's own requests, until its village has another custodian. That pays for a unicast
copy, whose receiver broadcasts. `CrowdTransferTest` reproduces the case, and fails without the overdraft.
