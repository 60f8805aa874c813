# Who gets a session's link

## Problem

On real nodes, with contacts of 20 s at 12 kB/s, 0.5.0 had two stalls:

| | 0.5.0 | Now |
| --- | --- | --- |
| A carrier with 110 urgent notes meets two members in turn: notes shown at the facility | 72 | 110 |
| A member has 14,000 of a sender's notes: of 20 new ones, shown after three contacts | 0 | 20, all in the first |

`UrgentLivenessTest` states the general rule. On each hop, an urgent note's link time is at most twice that of its own bytes and of
the predecessors that the taker lacks, plus 40 kB and 2 s in each contact. It draws from twelve loads, a carrier, a facility, two rates,
cuts, and the instant of saving. 0.5.0 fails 9 of its 24 cases.

## Design

| Stall | Cure |
| --- | --- |
| Notes that one member has came first, being older | **R:** such replicas have classes of their own. Up to four batches of them stay ahead of their successors, since a member who gets a note early has an `elsewhere` entry. |
| Each session offered everything from the start | **A:** one bit in each copy for each of 64 peers. Held copies are offered last, but for a sample of 256 that differs in each session. |
| Receipts, members' copying and the peer's own 64 KiB frames took the link between an urgent note's round trips | **U:** `SessionScheduler` reserves the link at both ends. Other work gets one batch after four pages or 256 KiB of urgent notes. |
| An urgent note shared a frame, or its tokens a batch, with a large routine one | A batch ends with the urgent class |
| After 1 MiB of predecessors, a note waited for every other sender's first mebibyte | An urgent backlog keeps four fifths of the link. Fair shares are self-clocked. |
| The roster entry that a refused note needed followed all routine notes | It goes first after such a refusal |
| A running session ignored a new path to a facility's member | It offers the facility's copies too |
| Routine bodies filled the transit buffer | Its last quarter is for urgent ones |
| Routine repeats preceded urgent notes, and a held-back note's proof followed every direct body | Both go by class. These two were found by reading, and have no test. |

## What failed

- **The taker waits until its reply is acknowledged.** That needs no new record, and would work with 0.5.0. But any small frame
  ahead of the body acknowledges the reply, and the taker then started a frame of 22 s. It now counts bodies, and `RELEASE` ends the wait.
- **Ending that wait on any reply,** to avoid a deadlock of two waiting ends. The answer to its first routine offer ended it at once.
- **Deferring every second receipt.** A peer that has only the first receipt sends the body for a second member. That cost 4.4% more
  transfer energy and 4.9% more control bytes (`clinic` below, U alone). Sending the first two batches at once left 0.5% of each.
- **Charging a sender's allowance for copies that the peer holds.** In short contacts, the end of a long stream was always backlog.
- **Equal shares for an urgent backlog** missed the bound, by the cost of the tokens' round trips.
- **A reservation for as long as any urgent note is unoffered** starved routine notes at 100 urgent ones a second.

Skipping held copies altogether was not tried: their answers bring second receipts. So a device with 14,000 of them still spends the
idle part of each contact on offers, 220 kB in the case above. Reconciling sets would remove that.

## Gains in `simulate`

Each change by itself. "None" has only the cures without a letter. `clinic` is seed 1 in shifts, 12 days and no files. "Ten times" is
`clinic` seed 101 with 120 devices in shifts, 8 days, each note repeated on nine random days, and `android-slow`.

| | `clinic`: urgent in 24 h | Control, MB | Transfer, kJ | Ten times: urgent in 24 h | Control, MB | Transfer, kJ |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 53.5% | 368 | 112.7 | 67.7% | 442 | 142.1 |
| None | 53.6% | 369 | 113.1 | 64.8% | 442 | 142.5 |
| R | 53.3% | 368 | 112.6 | 66.5% | 445 | 142.6 |
| A | 53.3% | 369 | 113.4 | 67.8% | 437 | 142.9 |
| U | 53.4% | 370 | 113.3 | 66.8% | 448 | 142.9 |
| All | 53.4% | 371 | 113.9 | 66.2% | 454 | 143.3 |

Those are single runs, and the run's seed alone moves the second share by two to three points. Before, then after:

| Scenario and run's seed | Urgent in 24 h | Control, MB | Transfer, kJ |
| --- | --- | --- | --- |
| Ten times, 100 | 66.6%; 67.2% | 431; 443 | 140.1; 139.9 |
| Ten times, 101 | 66.9%; 67.5% | 437; 441 | 140.7; 140.6 |
| Ten times, 102 | 68.6%; 69.7% | 441; 450 | 144.6; 144.9 |
| Ten times, mean of these and seed 1 | 67.4%; 67.6% | 437; 447 | 141.9; 142.2 |
| `clinic` 1 in shifts with files, 21 days, 1 * | 60.4%; 60.4% | 710; 714 | 1,032; 1,064 |
| The same, 100 | 60.7%; 60.7% | 713; 714 | 1,056; 1,059 |
| `market` 100, no facilities, 1 * | 66.2%; 65.9% | 177; 179 | 942; 942 |
| Field ward 101, no facilities, 1 * | 34.9%; 35.0% | 3,275; 3,321 | 898; 906 |

\* Before the last of the failures above was mended. Discovery energy, which is most of a device's, changed by under 0.4% in every run.

I expected R to gain in shifts. **No change has a gain here that exceeds the noise:** almost every late note has no route, or its carrier
was declined, and few contacts are full. Control bytes rose by up to 1.4%, and by 2% at ten times the notes. The changes are kept for the
stalls, which lose a whole contact when a backlog does occur.

## Three failures of the burn test

| Seed | Cause | Outcome |
| --- | --- | --- |
| 70622 | A device that was enrolled after a publisher's revocation refused an alert that others kept, as their cutoffs were times | Signed cuts removed it (`RevokedAlertAgreementTest`) |
| 71197 | A restore erased the form that a sender had sealed for a reset destination, which had shown it. The sender gave up the attachment. | A fenced destination asks again when it learns of the sender's fence (`RestoredSenderAttachmentTest`) |
| 71548, facility | A removed member deleted a note and rejoined. She neither takes it again nor counts as a holder. | Unchanged: one copy exists, and a disk never shows a deleted note again. The checker now requires `pending` there (`RejoinedMemberTest`). |
