# Restored, wiped and copied stores

## Problem

A peer's proof held a commit count. A sender that was restored with its counter and then saved 20 notes had
passed that count, was not fenced, and reused three sequences, whose notes were skipped with no gap. Two
copies of one directory lost half of their notes in the same way. Inbox readers had the mirror image:
a restored inbox reused indexes that their cursor had passed.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| What does a forked sender reissue? | Nothing. Each epoch has its own cursor. | Renumbering after the fork: no device can tell where the fork was. |
| Is the epoch part of a carrier's stream id? | No. Sequences continue across epochs, so carriers, priority inheritance and the API's `sequence` are unchanged. | Starting at 1 in each epoch: carriers could not order two epochs. |
| How does one restore cause one fence? | A foreign proof counts only if its incarnation is not lower. | A stored list of known forks, which fences once for each lost epoch |
| Which incarnation does a fence take? | One from the wall clock; random if that is behind. | The store's plus one, which repeats |
| A sealed note and its text are both damaged | An empty note fills the position, and shows as a damaged gap. | Reporting alone: later urgent notes would wait up to its lifetime. |
| A wiped clinic meets a stolen handset | Quarantine if the counter file records a forgotten revocation; otherwise mark the sender. | Holding all notes until the roster is confirmed: with one sender in range, referrals would wait for good. |

The first version of the proof named the commit at a session's start. That misses a restore to just before
the notes of that session, so each commit during a session now sends a new proof.

## Readdressing

`ward` seed 1 with 1,000 faults, no files and no markets, 105,003 notes, on one build:

| A readdressed note gets | Undeliverable | Of those, written after the reset | Shown |
| --- | --- | --- | --- |
| No readdressing | 4,161 | 2,391 | 94,160 |
| **The tokens that its sender still has** | 1,823 | 70 | 96,226 |
| A full set of new tokens | 1,824 | 70 | 96,392 |

I expected senders to have too few tokens left, and first gave a full set. That gains only 166 more notes, and
old and new copies together can exceed the limit, so the limit now covers all forms of a note.

## What the burn test found

Its new faults are downtime of up to three days, process restarts, stopped clocks, restores with the
counter, lost counters, enrolments and running clones.

- A device that lost its counter while its wall clock was behind chose a lower incarnation than it had
  announced before, and its senders' streams were stuck for good (2 of 1,500 seeds). Peers now return a
  device's own higher announcement, and an authentic note for a higher incarnation has the same effect.
- A counter that had been restored gave a later, ordinary fence an incarnation that was already used (1 of
  10,000). Every fence now chooses by the wall clock, not only one that distrusts its counter.
- A peer proved a note expired without proving its successor older, so a sender with one token could not
  deliver the successor (1 of 10,000). The sender now names its oldest pending note to the destination.
- A loader that required a commit kept a device with a full disk from starting (15 of 10,000 seeds).
- After a restore with the counter, a store of another branch can match the counter by chance (1 of
  10,000). An epoch in the counter would reveal that, for one more sync at each start. It needs two
  restores and equal commit numbers, so it is treated as the restore with the counter that precedes it.

The checkers excuse only what such a restore has erased: a note may be shown again, or become a gap, if the
restored inbox lacks it, and a note's tokens may exceed the limit by those in the restored image.
