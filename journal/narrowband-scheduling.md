# What a full narrowband link sends first

**Problem.** In an outbreak, or at 1% duty, more is offered than the link can carry. An urgent note counts only once it is shown, which needs all its
predecessors, and those are most of the bytes. The fair queue of other sessions shares bytes among senders, and so finishes every stream late.

**Method.** As in [the channel's entry](narrowband-channel.md): four villages, one day, seed 100, one run of each row.

## The order

The unit is a run: the copies of one stream that the peer lacks, up to an urgent note. Every id is offered first, at 8 bytes, and again if the answer is
20 minutes old, since carriers deliver too. One batch is in flight, so a cheaper run waits for at most one note.

| Shown within 1 h, 6 h, 24 h | Three times the load | Six times | One sender can starve others |
| --- | --- | --- | --- |
| Oldest urgent note first | 10.8, 74.7, 100% | 3.9, 21.6, 91.4% | |
| Cheapest run first | 37.4, 79.0, 100% | 21.1, 39.8, 93.5% | Yes |
| Its cost includes 0.15 of its sender's bytes of the last hour or so | 40.1, 80.4, 100% | 21.0, 40.7, 94.5% | Of a run of 12 kB |
| 0.5 of them | 40.6, 70.2, 100% | 17.3, 38.7, 86.4% | No |
| 0.15, and all beyond the other senders' sum | 39.0, 76.9, 100% | 20.4, 41.1, 89.9% | No |
| **0.15, and all beyond three times that sum** | 39.5, 80.4, 100% | 21.0, 40.7, 93.3% | No |

The last column is `NarrowbandOverloadTest`, in which one sender has 600 small urgent notes. **That test first passed for the wrong reason.** I divided a sender's
usage among her waiting urgent notes, so it vanished in a flood, and a batch filled its spare room with the next run, whatever that cost. Setting the weight to 0 showed it.

Batches of 6,000 bytes instead of 1,500 saved 1% of the bytes at 980 bit/s, and showed 66.5% in an hour instead of 68.5%.

Runs that can still be shown within a day of their urgent note go first, by the link's own rate and loss. Statuses follow, then late runs, then those that
lack a copy or an urgent note, which includes routine replies. These ranks were not measured apart.

## What keeps moving

Receipts share every batch. The roster and alerts get a turn after four batches of notes.

- **The whole roster crosses,** not only revocations. A new worker's referral is refused without her entry, and the next group key waits for equal rosters.
- **An alert crosses with the entries before it in its publisher's log.** Its signature covers them. A second, stand-alone signed form would save those
  bytes, but needs a new stored format, and release 0.5.0 could not relay it.
- **Only urgent receipts are routed.** That left a routine predecessor unconfirmed if it had crossed two links. A gateway now also returns the receipt of each
  note to the peer that brought it.
- **A routine reply** to an urgent note is marked urgent on its way by its sender, who alone can tell, and only if she knows of a gateway for it.

## Not done

A note is never interrupted, so one of 64 kB holds a link for over an hour at spreading factor 9. A run's cost ignores how many links it has yet to cross.
