# Uplinks between sites

## The problem

A plan can recommend a fixed relay or an uplink, but the only way to join two sites was `--peer`, which was made
for a LAN. `UplinkBenchmark` runs four processes in a chain. A proxy between the middle two gives 8 kB/s and a round
trip of 600 ms, refuses connections in one direction, and cuts silently. It does not delay TCP's handshake or lose
single packets, and it estimates headers. All figures are single runs on a loaded machine.

| Figure | `--peer` | `--uplink` | What changed it |
| --- | --- | --- | --- |
| Idle | 121 B/s (10.5 MB a day) | 3.5 B/s | Adverts only when they change |
| The 10 s after an unrequested 30 MB video is published | 2.3 kB/s | One session of 4.8 kB | No cache filling |
| A requested video | 2.7 kB/s | 7.7 kB/s | Batches cover the round trip |
| The same at 100 kB/s | 3.4 kB/s | 94 kB/s | The same |
| Urgent note during the video, slowest of 12 | 2.6 s | 5.1 s | The cost of larger batches |
| Receipt after a silent 20 s outage | 7 s | 20 s | The cost of a 15 s timeout |
| Note towards the NAT side after a silent idle drop | 3.7 s | 69 s | The cost of one keepalive a minute |

## Options

- Slower UDP adverts were the smallest change, but need a NAT mapping for UDP that outlasts the interval, and
  cannot pass a TCP tunnel. Not built.
- One multiplexed connection would save about two round trips in each session, which no referral needs, and would
  need a second way to frame and time out links. Not built.
- We chose a TCP control connection for adverts and callback requests. The receiver repeats the last advert to its own
  device, which sees an ordinary neighbor. Links are the LAN's, with a flag.

We guessed that `--peer` advertised ten times a second and cost 100 MB a day, and the commit that added uplinks says
so. The measured cost is a tenth of that.

A batch aims at half a second, and none completes in less than a round trip, so every batch shrank to 2 kB at any
rate. An uplink adds its shortest batch time to the target.

## Which files cross

The first rule fetched a title if a fellow villager or a device met directly was waiting for it. One of four
runs then fetched nothing. That run kept no state, but reading found a cause that fits: a demand names its
requester by a 6-bit tag, and is dropped when a peer with that tag holds the title. Among many peers that is harmless.
With one supplier it blocks 1 request in 64 for good. The same rule would have downloaded whatever the other end had
requested for itself. A demand now records the peer that it came from. `UplinkTransferTest` covers both cases.

## Routing needed no new rule

We expected the router to need days to learn a new uplink. Live paths cover that time. In `clinic` with seed 100,
no markets and no titles, three villages got a relay on day 8, which each resident visits on 15% of days. The table
counts their urgent notes that reached the clinic within 24 h, with unlimited flooding's count after the slash.

| Sent | Notes | No relay | Relay that the clinic's villagers also visit | Relay in permanent contact with the clinic, 8 kB/s |
| --- | --- | --- | --- | --- |
| First day | 147 | 74 / 95 | 79 / 99 | 141 / 143 |
| Second day | 147 | 72 / 73 | 72 / 74 | 143 / 143 |
| Next three days | 331 | 98 / 122 | 104 / 130 | 272 / 286 |

`simulate` has no uplink flag, so there a permanent contact also fills caches. On real nodes, uplink peers do not
count as audible neighbors for the router: with six, a hub would take itself to be in a crowd and learn nothing. That
change follows from the code, and its gain was not measured. Nor was the traffic of a busy site, where each
visitor causes a session over the uplink.

## What crosses an uplink

| Data | Rule |
| --- | --- |
| Notes, attachments, receipts | Those for a destination behind it. Notes overtake files. |
| A facility's inbox | Only between two members. Through a hub, each gets the note itself, and they confirm it, but share no marks, replies or deletions. |
| The roster, the catalog and alerts | Always |
| A title's content | Only if it is requested by, or assigned to, the node, a device that it met, a member of its village or another of its uplinks; or if it replaces a damaged, lost or outdated copy on the node or behind another uplink |
| Idle traffic | A keepalive every minute or two |

An assigned course therefore crosses once to each site. Give a hub and a gateway a cache that holds all the titles in
transit. `--peer` is for a LAN: it repeats its advert every second and fills caches.

## Measured between two sites

`UplinkBenchmark`, in the tests of `cli`, runs a worker, two gateways and a clinic as processes. A proxy gives the
uplink 8 kB/s, a round trip of 600 ms and NAT. Notes have 3 kB. Each figure is from one run on a shared 32-core
machine, and byte counts include estimated headers. No real mobile network was tried.

| Figure | Measured |
| --- | --- |
| First urgent note after the nodes start, worker to clinic | 3.0 to 3.5 s |
| A note and its receipt | 2.5 s and 5.0 kB |
| Urgent note during a video, slowest of 12 | 4.1 s |
| A requested video | 7.8 kB/s, or 93 kB/s on a link of 100 kB/s |
| Idle | 4 B/s, or 0.35 MB a day |
| Receipt after the end of a silent 20 s outage | 5 s |
| A note towards the NAT side, after a silent drop of an idle uplink | 75 s |

## When a phone connects, and at what cost

| Event | It connects |
| --- | --- |
| A signal returns | At once |
| An urgent note is written, or handed to the phone | At once |
| A routine note or a receipt waits | After a minute, for all of them together |
| Nothing waits | Every 5 to 35 minutes, to ask for its village's notes |
| No hub answers | At growing intervals, up to 4 hours; at once for its user's urgent note or a new signal |

Between those times the connection stays open and silent, so the hub can usually send an urgent note at once. The modem gets about a fifth of
the radio's energy; when that is spent, only urgent notes wake it. A device on mains power, with a network that is not billed,
stays connected to two hubs instead.

From `UplinkCostTest`, in virtual time with a round trip of 0.6 s. No real mobile network was tried.

| Case | Bytes of frames | With 40 B for each packet and its acknowledgement |
| --- | --- | --- |
| One note and its receipt, beyond the sealed note: new connection | 730 | 2,000 |
| The same on a site's open connection | 165 | 800 |
| A day of an idle site with two hubs, while 20,000 notes cross one | 52,000 | 290,000 |

An idle phone that always has a signal counts 0.7 MB in 30 days, and one whose signal returns every 30 s, 2.9 MB.
