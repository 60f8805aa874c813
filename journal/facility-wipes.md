# Wiping a facility's busiest member

Each clinic has three members. On day 9 the busiest is wiped at 14:00, after the hour in which supervisors and
couriers arrive. In shifts that is also the instant before the handover, so a whole shift's notes are on one disk.

## Notes that were shown and then lost

Notes still on their way were never the problem. Notes that the wiped member had shown were: on `ward` seed 100,
21 of 2,230 in the window never reached another member, although their senders kept copies for days. Those inspected
had been handed over by senders who were visiting from other villages. Such a note gets its receipt before it has a
carrier, and a note with a receipt was never routed again.

Scored notes lost on `ward` in shifts, as urgent + routine:

| Rule for a note with only a first receipt | Seed 100 | 101 | 103 | Control bytes p50, seed 100 |
| --- | --- | --- | --- | --- |
| Offer it to members only | 4 + 15 | 0 + 0 | | 6,719 |
| Offer it to carriers too | 4 + 15 | 1 + 0 | | 7,231 |
| The same, a day after the receipt | 4 + 15 | 0 + 0 | | 6,815 |
| The sender gives single tokens, halfway from the receipt to expiry | 4 + 8 | 2 + 0 | 2 + 7 | 6,751 |
| Every holder routes it after half of its lifetime | 2 + 1 | 0 + 0 | 0 + 0 | 7,103 |
| **After a third** | 0 + 0 | | 1 + 0 | 7,551 |

The second and third rows were a wrong guess: peers learn the first receipt and then decline the body. From the
fourth row on they accept it. Single tokens failed because a remote sender's neighbors never meet the clinic
either; the note needs several hops. The difference between a half and a third is a few notes, and may be chance.

## `district`, commit `4c41d07`

Values are for seeds 31, 32 and 33. No run had a violation, and no referral to a facility was undeliverable.

| | Shifts | Together |
| --- | --- | --- |
| 24 h share without wipes | 0.604, 0.596, 0.605 | 0.603, 0.595, 0.605 |
| With wipes | 0.603, 0.594, 0.606 | 0.602, 0.595, 0.605 |
| Referrals on their way at the wipe | 1,074, 1,142, 1,038 | 1,083, 1,162, 1,022 |
| Of those, shown only in the run without wipes | 0, 0, 0 | 0, 0, 0 |
| Window without wipes, p50 | 85, 83, 78 min | 2, 2, 2 s |
| p99 | 7.7, 7.6, 7.7 h | 22, 17, 19 s |
| Referrals in the window at the wipe | 1,137, 1,057, 1,122 | 0, 0, 0 |
| Of those, never shown by a second member | 13, 3, 1 | 0, 0, 0 |

The summary counts scored notes only, so it has 11, 2 and 0. All 17 were 26 to 73 hours old at the wipe, with a
lifetime of 72. With wipes, the p99 window in shifts is 25 h on two seeds.

Without facilities, seed 31 has a 24 h share of 0.606 (0.604 at `5f9ec7b`). Facilities raise its median session's
control bytes from 6,655 to 8,511-8,895.

## `district`, commit `301fe67e`

Notes are now routed again as soon as a holder hears of a member's loss. In shifts with wipes, the summary still has
11 of 14,457 and 3 of 14,550 scored referrals on no member, on seeds 31 and 32. So that rule did not help here.

## The trace, commit `3d9bd4cc`

In shifts with wipes, 15, 4 and 1 notes ended on no member on seeds 31 to 33. All were urgent, and 13, 3 and 0 were
scored. Each note's tokens were followed in the history. Paths are the earliest time-respecting ones over the scenario's
contacts and gatherings, from the holders at the wipe to any member.

| Path before the expiry | Seed 31 | 32 | 33 | Why no copy arrived |
| --- | --- | --- | --- | --- |
| None: it expired 0.5 h before the wipe | 1 | 0 | 0 | It was shown in its last hour, and its sender had deleted its copy. |
| None from any holder | 2 | 2 | 1 | The first path ended 0.3 to 0.9 h after the expiry. |
| From a carrier only | 11 | 2 | 0 | That carrier had one token, and did not give it to the next device on the path. |
| From the sender | 1 | 0 | 0 | Every carrier on the path had a copy. The last gave hers to a neighbor, 19 h before she went to the clinic. |

- **Held:** 19 senders had their copy at the wipe, with 2 or 3 tokens. The other tokens were spread over 33 to 46 carriers.
- **Not the suspension:** Every note was past the first third of its lifetime. A build that logged the decisions for 11 of
  the 13 notes of the third row showed that the router had declined the hop. It cannot know who will travel, and the
  copy limit allows no flood. Ten of them came from three senders in one village, whose own first path took 46.6 h.
- **Shown:** 15 senders showed `delivered` before the expiry. Five showed `expired_unconfirmed`, and `delivered` 1 to 27 h
  later. None had a second receipt, so each ended `unconfirmed`. News of the wipe, which makes that a warning, took 19 to
  40 h on seeds 31 and 32.
- **The common cause:** Every sender had a path to a member within 24 h after the expiry, when all copies had been deleted.
  A note that needs most of its lifetime to arrive once has no time to arrive twice.

## The grace period

A copy whose first receipt is known now travels for one more lifetime, three days at most, unless a second receipt
ends it. The receipt proves that the note was shown in time, so a note that no member has shown still expires, and no gap
waits longer. A sender retains its copy at the expiry even without a receipt, as a quarter of those above came later.
A holder keeps the receipt as long as the copy, beyond the log's seven days. The suspension is therefore limited to three days.

Sealing the note again with a new lifetime was rejected without a run. A new position would show twice at a member that
has the first form, and new tokens beside those of carriers whose clocks lag would pass the copy limit.

Two holders of an overdue note used to send each other its body in every session, because a holder answered an offer
with the receipt. That would have lasted three days longer, so a holder now answers with its tokens, and sends the receipt
beside the answer.

One run each, on seeds 31, 32 and 33, with no violation. The second column also has
[live paths](bugs/delivered-note-ignores-live-path.md) and a few unrelated fixes, so the gains are not separated.

| | `3d9bd4cc` | With the grace period |
| --- | --- | --- |
| Notes on no member, scored or not | 15, 4, 1 | 0, 0, 0 |
| 24 h share | 0.604, 0.593, 0.604 | 0.602, 0.594, 0.605 |
| Transfer power, mW | 2.2, 2.2, 2.1 | 2.2, 2.2, 2.1 |
| A session's control bytes, p50 | 9,919, 10,303, 10,175 | 8,767, 9,087, 8,895 |
| A device's state in MB, p50 | 3.20, 3.11, 3.11 | 3.22, 3.15, 3.13 |

Those seeds prompted the change. The fresh seed 35 also lost no note.

The tests are `ExpiredNoteRecoveryTest` and `OverdueSecondReceiptTest`. `check` allows the period only to a note's sender,
and to the carriers of a note that was shown (`GracePeriodCheckTest`).

## One exhausted radio

With members together on seed 33, one wiped member spent the rest of its budget within 3.6 hours of the wipe, and
had no radio for 3.4 hours. It is one of 48 wiped members. The likely cause is that it copied nine days of inbox
again: an urgent entry takes all its predecessors into the urgent class, which may spend the reserve. This is not fixed.
