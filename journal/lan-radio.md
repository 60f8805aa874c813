# The LAN radio

The aim was to run the unchanged device, duty cycle included, on ordinary sockets. The radio sends a UDP
beacon when a wake cycle says so, and drops those that arrive outside a listening window. Each link has
a reader thread that steps the device under a fair lock. We chose that over an event queue because a
blocked reader is TCP backpressure for free, and eight links need few threads.

All runs were on loopback with `--peer`. Broadcast on a real network is untested.

## What failed

| symptom | cause | fix |
| --- | --- | --- |
| With `--peer` on one side, two tests saw no contact in 60 s | We beaconed back only after a link. A window of half the beacon interval guarantees that one of two devices hears the other, not which. | A unicast beacon is answered even by a sleeping radio. Each buys four beacons, which bounds what a forged source address can cause. |
| Two more tests stalled for 60 s, one of them after a first session | The likely cause: a session lasts milliseconds here, so the callee had never heard the caller and could not call back. The modelled radio listens through 2 s of set-up. | Both ends beacon when a link opens, and listen for 1 s. The tests moved to `always-on` in the same change, so its gain alone is unmeasured. |
| A routine note to a laptop on the same desk was still `saved` after 20 s | The device leaves routine data for the next session, ten minutes on, to save a link set-up. | The node opens sessions after an app's commit, at most once a second. `send --wait` then took 1.2 s, JVM start included. |

## Broadcast

A crowd's frames are up to 64 KiB. As UDP each would be about 45 IP fragments, and Wi-Fi does not retry
a broadcast, so one lost fragment would lose the frame. The radio declares that broadcast needs a link
and sends it over TCP. We did not measure the UDP alternative.

## Throughput

With 64 MB heaps on a loaded machine, one node delivered 10,102 notes (27 MB) to another in 5.3 s,
discovery included (ee7400b).

# The LAN radio on slow links

The sections above describe `aed708b`, whose wake cycles, broadcast and session trigger are gone.

## The problem

Behind a 12 kB/s link, `simulate` showed about 60 notes in a 20 s contact and real nodes none for 26 s.
An urgent note waited 62 s behind a file, and at 60 kB/s a file stored nothing. Every real-node test had
run at loopback speed. `SlowLinkBenchmark` now runs the same two scenarios in `simulate` and on two
processes behind a relay that shares one rate between both directions, adds 20 ms and cuts silently.

## Causes, and what each fix gains by itself

1. The reader kept collecting while any byte was available, so a steady trickle never reached the device.
   It now stops at the first record that has not wholly arrived.
2. `SendCompleted` meant "written to the socket". Buffers take minutes of a slow link at once, so the
   device measured a fast link, sent 2 MiB batches, and put the urgent note behind them. Records now carry
   the count of bytes received, and a send completes when all but one round trip of it is acknowledged.
   Waiting for the whole acknowledgement would idle the link for a round trip in each batch.
3. The device sized batches and file pieces for a fast link.

At 60 kB/s, one run each on a loaded machine:

| build | notes in 20 s over capacity | urgent note behind a file, p50 / p99 |
| --- | --- | --- |
| All three | 0.908 | 0.33 / 0.60 s |
| Without 1 | 0.905 | 0.33 / 0.60 s |
| Without 2 | 0.898 | 50 notes had not finished after five minutes, against under one; we stopped it |

Our wrong guess was that 1 was the cause, because it was the visible bug. Once batches are half a second
long there is little to withhold, and 2 is what matters. Without small file pieces, the p99 at 2 MB/s was
2.19 s against 0.55 s.

## A dial works wherever an advert is heard

With a firewall on one side, the device that had new data could not connect, and a download waited
641 s for the other's next periodic session. We considered invitations in the advert, which would have
put a LAN's problem into every handset's 24 bytes. Instead a failed TCP connect sends a datagram that asks
the peer to call back, and the device sees an ordinary dial. Silence closes a link after 5 s, as in the
radio model; it was 20 s.

We rejected letting a new call replace an open link from the same address: the loser of two crossing
dials can arrive after the winner, and would then close it.

## No modelled battery by default

A laptop that drops datagrams to imitate a scan window saves nothing, and its modelled battery could
turn off a mains-powered clinic. The default profile now has no budget, and the same policies therefore
listen all the time. `--energy-budget 6000` keeps the rehearsal. With 30 nodes on loopback, one run each:

| | 20 MB to all, star / mesh | urgent note p99, star / mesh |
| --- | --- | --- |
| Default | 9.7 / 6.7 s | 0.49 / 0.11 s |
| `--energy-budget 6000` | 9.1 / 6.5 s | 0.73 / 0.20 s |

Those runs last about a minute, so every address stays fresh; they do not show the wait for a scan window
after a long idle time.
