# The hub's server, and the uplink's transport

## Problem

Release 0.5.0's uplink was a control connection plus a connection for each session, with four threads, and one commit
for each link's input. A node took 64, moved 263 notes a second with an urgent p99 of 17 s on shared cores, and no phone
could open one. The aim was 10,000 open uplinks and 5,000 notes a second on 8 cores, with an urgent p99 of 0.5 s, on a
port that faces the Internet.

## Format

One TCP connection is one link. The client's first byte names the protocol and shares a packet with the handshake's
first frame, so the transport adds no round trip. A frame has a header of 1 to 4 bytes, where a LAN link has 12 and heartbeats.

`SendCompleted` paces bulk data, so it must mean that the peer has the bytes. A completed write says nothing: a socket
and a carrier's proxy take minutes of a slow link at once, and an urgent note would wait behind them. A small send
buffer would not stop the proxy, and would cap a fast link. So a frame can ask for an acknowledgement of 2 to 3 bytes.
That waits for the device's step, and usually shares the packet of its answer.

The client keeps blocking sockets and two threads: a phone has one uplink, and Netty would enlarge the APK for nothing.
`UplinkStream` has the format with no I/O, and the client, the server and the load generator all use it.

## Server

One Netty event loop owns every connection, so the limits and queues need no lock. It is a minor cost beside the device's
thread, so no second loop or native transport was tried. Netty adds 0.12 s and 15 MB to the start of every node (medians
of five). A separate port for hubs would have saved that, but 0.5.0's sites and `--uplink` use the peer port.

- **Group commit needs no timer.** What arrives during one step is the next batch. From 2,000 to 5,000 notes a second,
  commits fell from 768 to 280 a second, and the device's time for a note from 419 to 167 µs. The busy share was 0.83
  at both, so that share does not show how much capacity is left; the size of the batches does.
- **The transport must be told who has authenticated** (`AdmitLink`). Counting handshake frames would have tied it to one handshake.
- **No limit for each address,** because of carrier-grade NAT. At a limit, the source with the most strangers loses its oldest.
- **A wrong guess:** 4 kB was to be enough for any handshake. A hello can carry 48 kB of roster entries, and such a
  device could never have connected. The limit now rises to 72 kB once the device has answered the first frame.

## Roofline

All decisions are on the device's one thread. For a 3 kB note it decrypts and encrypts the frames, encrypts the row and
checksums it: some 15 µs of arithmetic at a gigabyte or two a second. The disk gets 16 MB/s at 5,000 notes a second,
and the network 130 Mbit/s each way. So the arithmetic would allow about 60,000 notes a second. A new session needs three
X25519 agreements and a key, about 0.6 ms here, which is 1,700 a second on one core and 13,000 on eight. These are estimates.

## What was measured

`HubBenchmark` runs hub processes on a real disk, and real devices in memory on loopback sockets. Rows marked (s) are from
a shared machine with a load average of 30 to 110, where only shares and counts mean much.

| Step | Result |
| --- | --- |
| First version, 10,000 sites, 2,000 notes a second offered (s) | 548 delivered, and 44,000 held. Senders filled the hub faster than hospitals could drain it, since each link got one turn in a round of thousands. |
| Links that answer the hub's bulk data get their own queue, and the next step starts before the writes (s) | Not timed apart from the next row. At 3,000 sites and 1,500 a second, the hub held about 500 notes. |
| A trace of one note | 8 turns for a note on a quiet hub, and 8 to 11 on a busy one. Each committing step sent a witness proof to each session that it touched, whose acknowledgement touched it again. With [proofs only where needed and no offer for a new note](metered-sessions.md), it is 4.2. |
| Both, on a quiet machine, 10,000 sites | 4,990 a second, with an urgent p99 of 0.13 s |
| Transparent huge pages | 169 µs of the device's thread for a note, against 167: no gain. The guess was that TLB misses mattered. |
| All 10,000 dial at once | 10 to 14 s. X25519 was 70% of the device's thread (s). |
| A step's handshakes are computed on all cores (`TaskRunner`) | X25519 falls to 10% of that thread (s). The tasks are pure and entropy is drawn first, so the golden vectors are unchanged. |
| That exposed two scans of the fleet's report buffer for each new session | They were 34% of the thread (s), and are gone. |

The storm, with 10,000 sites and 5,000 notes a second, before (`069e0701`) and after (`07096ec8`) the last two rows and a larger
share of each step for handshakes. The runs alternated. The later benchmark also moves headquarters from the hub to a
site, which spares the hub one agreement for each site's first report; that favours it in the first row.

| Figure | Before | After |
| --- | --- | --- |
| Seconds until all first connect, with no load | 14.7, 10.9, 11.4 | 6.8, 6.4, 4.3 |
| Seconds until all reconnect under load | 35, 12, 13 | 28, 11, 3.8 |
| Urgent p99, in seconds | 33, 26, 24 | 27, 13, 6.4 |
| Seconds that the machine's processors waited for its host | 21, 8, 16 | 9, 49, 1 |

Only the first row's ranges are apart. A hub at 5,000 notes a second is so near its capacity that a little lost time decides how
long the backlog lasts. [The other scenarios](#scenarios) are below.

## What stands in the way

- **The device's thread takes 170 µs for a note,** eleven times the estimated arithmetic, so a hub tops out near 5,500 a
  second while six cores idle. The profile is flat. A third goes to polling the conversations and queues of each session
  that a step touches, in leaf methods that only follow a pointer, which suggests cache misses. The next steps are a
  flag for each channel that has work, and then sessions' cryptography and the store's writes on other threads.
- **A backlog makes each note dearer:** about 300 µs after the hospitals' outage. A note that is delivered at once is
  deleted while it is still in the commit log, but a held one goes through a checkpoint into SQLite, on the same thread
  (17% of its Java samples, and more in native code). With 5,000 a second still arriving, the backlog hardly shrinks.
- **Urgent notes get no priority between links when the hub is saturated.** The transport cannot read a frame, so it
  favours small deliveries, and an urgent note behind its sender's backlog is not small. In the outage, sites
  also redialled 257 times, probably after 20 s without a turn. An overloaded hub should defer routine bodies.
- **Not measured:** phones' dozing links, facilities with two members, round trips above loopback's, and runs longer than
  a minute. A hub keeps 65,536 receipts, which at this rate are 13 s of them.

## Urgent links first

The server cannot read a frame, so a site now sets a bit in a frame's header while an urgent note waits for the hub. If its earlier frames are still
queued, it sends an empty one. Marked links have a queue of their own, and routine uploads keep an eighth of their share while that overflows.

With urgent notes spread over all senders, most routine notes precede an urgent one and inherit its priority, so no scheduler could spare them an
overload. The scenario `segregated` therefore gives them senders of their own. Runs alternated, with 10,000 sites on a quiet machine:

| Offered a second | | Before | After |
| --- | --- | --- | --- |
| 8,000, for 10 s | Urgent p99, s | 0.34, 0.14, 0.17 | 0.43, 0.15, 0.14 |
| 13,000, for 6 s | Urgent median, s | 11.5, 2.9, 3.0 | 0.44, 0.29, 0.64 |
| | Urgent p99, s | 23.3, 8.4, 7.2 | 8.6, 4.3, 11.1 |
| | Delivered a second | 2,600, 6,600, 6,600 | 7,300, 8,400, 6,700 |

I expected 8,000 to saturate the hub, but it now carries that rate, also before this change. At 13,000 the median falls to a sixth, and **the p99 does not improve.** The cause was not traced.
The guess is the hospitals' links: a tenth of the urgent notes are their replies, and the server stops reading a link with 16 kB queued, so it sees the mark late.

## Limits

The service gives half of the server's memory to the heap, and the limits follow from that.

| Resource | Limit |
| --- | --- |
| Connections | One for each 64 kB of heap, and 512 fewer than the limit on open files. Any number may share an address. |
| A stranger, which has not proved an enrolled key | 20 s and a handshake's bytes. There are at most 16,384; the address with the most loses its oldest first. |
| A device that floods | One turn in each step, like any other. The hub reads no faster than it handles. |
| Waiting notes | 131,072 or 512 MB. One device may place an eighth of that, or a quarter with urgent notes. |
| Buffered input and output | A quarter of the heap. The connection with the most is closed first. |

A flood that fills the server's network link is beyond these limits; the second hub is the defence.

## Scenarios

One hub had 8 cores of an AMD EPYC, an 8 GB heap and the service's collector. The sites were real devices in memory, on
loopback sockets, sending 3 kB notes to hospitals (one site in fifty) by Zipf's law; a tenth were urgent. Every note and receipt was
checked, and none was wrong or missing. A measurement lasts 20 to 30 s. No real network was tried, and the service
file has not run under systemd.

| Scenario | Sites | Notes a second | Urgent p99 in each run |
| --- | --- | --- | --- |
| `steady`, with 1.4 cores and 1.6 GB in use | 10,000 | 5,000 | 0.10, 0.10 s |
| `flood`: also one sender's 20,000 notes, and 1,000 strangers a second | 10,000 | 5,000 | 0.09 s |
| `kill` one of two hubs | 9,000 | 5,000 | 0.23 s |
| `pause` one of two hubs | 9,000 | 5,000 | 3.3, 3.4 s |
| `storm`: every site reconnects at once | 10,000 | 5,000 | 6, 13, 27 s |
| `outage`: every hospital is offline for 10 s | 10,000 | 5,000 | 32 s |
| `segregated`: urgent notes have senders of their own | 10,000 | 8,000 | 0.14, 0.15, 0.43 s |
| The same, overloaded for 6 s: about 7,000 a second are delivered | 10,000 | 13,000 | 4, 9, 11 s; the median is 0.4 s |

An overloaded hub serves the links with urgent notes first, but such a note still waits for its sender's earlier ones. Plan for less than 5,000 a second.
To repeat a row from the source tree:

```sh
mvn -q -Dquick -Dmaven.test.skip=false -DskipTests -pl cli -am package
libraries=$(find ~/.m2 -name 'awaitility-*.jar' -o -name 'hamcrest-[0-9]*.jar' | paste -sd:)
taskset -c 8-31 java -Xmx40g -Dhub.cpus=0-7 -Dload.threads=18 '-Dhub.options=-Xmx8g -XX:+UseG1GC -XX:MaxGCPauseMillis=50' \
  -cp "cli/target/test-classes:cli/target/vikela/lib/*:$libraries" org.vikela.cli.hub.HubBenchmark 10000 5000 20 steady
```
