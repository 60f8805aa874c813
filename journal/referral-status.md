# A referral's status

## Problem

Two urgent referrals lay unread at a clinic while the worker saw "delivered to two members" and headquarters "backlog 0".
Nothing told her whether the patient had arrived, and headquarters could not count referrals.

## How a status travels

| Option | Verdict |
| --- | --- |
| A reply note with a special type | A lost "seen" holds back the real reply for a week, and release 0.5.0 shows it as a note. Rejected on argument. |
| A rumor, like a receipt | Rumors have 127 bytes, no durable tokens and no copy limit. Rejected on argument. |
| A sealed copy in no stream | Chosen. It reuses tokens, expiry, receipts and every link's routing. |

Release 0.5.0 already has copies in no stream: fragments. A status has the fragment's header flag and one of its own, so an old carrier
carries it as an attachment, and a new one as a routine note. With real 0.5.0 nodes as carrier, sender, destination, member and headquarters,
statuses arrived and no protocol error was counted.

Each status has all the statements that its member knows, so its own earlier copy is discarded. Only the member who makes a statement sends it:
members sit together and learn it within seconds, so sending from each would multiply the traffic by their number. The price was that her lost
phone lost the status until somebody tapped again.

## Repeats

| Option | Verdict |
| --- | --- |
| A colleague repeats after a day with no receipt | A receipt takes a median of 41 h, so nearly every member would send. Rejected on argument. |
| A member sends when she meets the worker | Many workers never come to the clinic. Rejected on argument. |
| Any member repeats when the last status has expired, or a colleague's disk is lost | Chosen. No other copy is then known to travel. |

`seen` and `handled` now record their receipts, as outcomes did. The count of repeats is a shared fact and ends at three: with a local count, each new
member would repeat every old status that a wiped worker never confirmed. Neither fact restarts the retention period.

## Who may be overdue

A worker must know whether a status will ever come.

| Option | Verdict |
| --- | --- |
| The destination sends "unseen" on arrival | One more copy for every urgent note, also on narrowband links. Not built. |
| It sends "unseen" after a delay | A phone in a drawer sends nothing, which is the case that matters. Not built. |
| The receipt names its holder | Chosen. Facilities' receipts already did, and 0.5.0 names none. A 0.5.0 carrier drops the name, and the note is then only `delivered`. |

`read` could not mean "seen", since programs set it. So `seen` is only ever stated, and every mark gives the weaker `handled`. A reader that marks nothing
would have made every referral overdue, so a cursor that passes a note also gives `handled`. A plain listing does not, or looking at the inbox from a
terminal would silence the alarm.

## Facts

A statement is three facts under one id, and a correction is one more under the id that it replaces. The state is the highest that nothing replaces.
The sender merges the same facts and runs the same function. Two members can replace each other's outcomes at once, so every outcome also states
`seen`, which nothing replaces.

What the outside check found:

- A nurse completed a note and deleted it, and the worker had been restored. The status was sealed again from the tombstone, and arrived with no
  instructions and no sign of them. Keeping the text until its receipt would break the promise of erasure, so a statement now says that it had some.
- An outcome of a note that the worker had deleted was confirmed to the nurse. It is now counted, and not confirmed.

## The monthly figure

A receipt bounds the arrival only from above, and in `district` it takes a median of 41 h for a note that took 22 h. So the destination states the
note's age at its arrival with the status. A note with no receipt could have arrived in time for ever; it leaves the upper bound after eight days,
when any status of a timely arrival has come or expired. Counts are keyed by the sender's incarnation, so a wiped phone does not overwrite them.

## Measurements

One run each of `district` seed 31, with the same build. The second `vikela simulate` adds `--set inbox.read_interval_hours=2 --set inbox.status_count=3`.

| | No reading | Seen, arrived and completed, 2 h apart | Limit |
| --- | --- | --- | --- |
| 24 h share over the oracle's | 0.9271 | 0.9265 | 0.005 less |
| Energy of discovery and transfer | 32.99 MJ | 33.10 MJ (+0.3%) | +5% |
| Control bytes | 4.27 GB | 4.65 GB | |
| Median of the highest period's energy | 2,706 J | 2,711 J | |

Both runs have the monthly tallies and the holder in urgent receipts, whose own cost was not measured. Nor was the delay of a status, which travels as a
routine note and so trails its urgent receipt. A hub keeps it for a day for a worker who was recently connected, although a neighbor brings her the receipt.

`MonthlyFigureRunTest` simulates a January on `tiny` (24 devices, seed 1) and two more weeks. Headquarters counted all 435 referrals. Its bounds for 2, 6 and 24 h
were 24 to 25, 111 to 112 and 303 to 304; the history has 25, 112 and 304. No larger programme was run.

A first version recounted up to 256 referrals in every session of a node on mains power, and a larger outbox's cached tally then stayed stale at headquarters
until the next session. A tally is now reused for 20 ms per referral beyond 16, and checked again when that ends.
