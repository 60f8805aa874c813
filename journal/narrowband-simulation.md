# Narrowband links in the simulator and the cluster

## The problem

A gateway can hear its channel at any instant of a run. The engine has no global clock, and gets its speed from running
encounters of different hours at the same time. The aim was exact collisions, equal results in `simulate` and `replay`,
and no endless encounter.

## Options

| Option | Outcome |
| --- | --- |
| A link as a contact | Not built. All posts and clinics, and every encounter that one is in, would be one encounter on one replayer. |
| An encounter only while something is sent | Not built. A receiver may run on only if it knows that no neighbour transmits, and that is known only once each has run. |
| **A frame's start as a packet between encounters** | Chosen. It reuses the [uplinks' router](uplink-scheduling.md), with each gateway as a hub. |
| One router for each connected set of channels | Not built. Three clinics in four are linked to one hospital, and a covered phone joins the rest. |
| An idle modem starts 30 s late | Not built. It would give that much lookahead to quiet channels, but the protocol would be tuned against a delay that no modem has. |

I first took a frame's airtime for the lookahead. It is not: a frame that starts just before another ends destroys it.
The lookahead is only the time from a frame's end until the host has it, 50 ms.

## Cost

On 32 idle AMD EPYC cores, alternately, as median and range:

| Scenario | Before, or control | After, or with links |
| --- | --- | --- |
| No links: field ward 101, three days, `a80dcc56` and `77dc5a42`, four runs each | 17.0 s (16.3-21.8) | 16.6 s (15.8-17.1), with the same commits |
| `district`, seed 1, one day, no files, with and without `--radios`, `ce65306c`, three runs each | 7.9 s (7.6-9.9) | **19.6 s** (19.2-20.5) |

**Links make that run 2.5 times as long.** Its CPU time is the same, 117 s, spinning included: encounters with a gateway
run in turn, and only the others overlap them. On one thread, eleven days of field ward 22 took 460 s against 393 s, once
each on a loaded machine. A run with links on many machines was not tried, and its one router will limit it.

More lookahead that is still exact needs the device's help. If it promised to start no exchange within some time of the
step that decides on one, quiet channels could run that far apart.
