# Radio model: closed forms and shared airtime

This design was removed in 0.4.0, because no stock handset can run it. Commit `aed708b` has the code;
see [its successor](handset-radio.md).

## Problem

With one window in 17 s, 3,000 devices open 320 million windows in 21 days, each with several
beacons, for 184,000 contacts. In a market, 400 devices share one channel. Neither idle time nor a
pair of attendees can cost an event.

## Idle energy

| Option | Error | Cost |
| --- | --- | --- |
| Sum each cycle by itself | 5.9% too high, over the first hour of 17,174 schedules that devices set in the first 2.5 days of `market`, seed 1 | O(cycles) |
| Subtract the expected overlap of independent cycles (not built) | Wrong in either direction: the cycles are phase-locked | O(cycles²) |
| **Exact union** | None; equal to a bitmap of every microsecond on 3,000 random schedules | One iteration for each change between cycles |

The overcharge of the plain sum would have favoured schedules with few cycles, in the comparison that
the project is about. I expected the exact union to be expensive, since interleaved cycles of one
interval defeat its closed form. All clock and schedule arithmetic is 1.2% of the CPU time of
`district`, so it stayed.

The instant at which a battery empties needs no root finding. A check is scheduled for when it would
be empty at the highest idle power, and schedules the next one. A test found that a radio could send
one frame more than its budget paid for (11, not 10): frames were charged, but idle power since the
last step was not. The ledger is now settled at the end of each frame.

## Discovery

For a pair, the search alternates between the sender's next beacon and the receiver's next window, and
schedules only the first that is reported. For 400 attendees that would be 160,000 searches, 800 of
them restarted whenever a link opens. A large gathering sorts each period's beacons once, and each
listener reads the slices that lie in its windows. Both paths are tested against one enumeration.

The batch is output-sensitive, not linear: if all devices beacon and all listen, there are n² reports
for each repeat filter, and no engine can avoid them. One market of 400:

| Devices' policy | Reports | Engine CPU for beacons |
| --- | --- | --- |
| No beacon suppression | 14.9 million | 11 s |
| Crowd mode | 2.6 million | 1.4 s |

## Airtime

Shares are fluid. Recomputing every sender's finish time at each change is O(senders) a frame, so
senders with equal shares form a group with one integral of that share, and a frame costs O(log n).
A sender with a contact outside its gathering gets a group of its own.

Treating each connected component as one channel is simpler, but it would make the two ends of a long
chain contend. Counting only the senders in a sender's own range is too generous: three peers that
cannot hear each other could each send to one hub at the full rate. The share therefore comes from the
most occupied radio in the sender's range.

## Choices that make results worse, on purpose

- A connection to a sleeping peer that was never heard fails. Otherwise dialling known addresses would
  replace discovery.
- A beacon that the repeat filter drops does not count as a captured contact.
- Both wander sinusoids have the full amplitude, so the setting is the standard deviation, not the peak.
- Senders pay transmit power for collisions, and collisions count as control or payload airtime.
