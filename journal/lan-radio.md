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
