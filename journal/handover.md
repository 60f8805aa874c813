# Handing over tokens on links that break

## Problem

Adding slow, broken contacts to a scenario lowered delivery. A giver debited a batch of up to 512 KiB,
and a cut destroyed its tokens. I first added `destroyed_token_share` to the summary: with weak links it
was 7% on a field ward (seed 101), whose urgent 24 h share fell from 0.345 to 0.318. In a scenario of three
devices, six broken contacts with a daily courier made the next urgent note wait 168 h instead of 3.

## Options

`clinic` from the reference generator, seed 1, no files. Runs differ by about 0.003 in the share.

| Design | Radio | 24 h share | With weak links | Destroyed there |
| --- | --- | --- | --- | --- |
| Tokens with the body (before 5c743e3) | 0.3.0's | 0.628 | 0.565 | 18.6% |
| **Body first, and settlement** (72ab597) | 0.3.0's | 0.624 | 0.628 | 0.016% |
| Body first alone | `android` | | 0.621 | 0.91% |
| **Body first, and settlement** | `android` | 0.623 | 0.625 | 0.016% |

I expected body first alone to lose about 0.2%, since tokens are in doubt for some 60 ms of each batch, and
nearly left settlement out. It lost four times that; I did not trace why. Settlement recovers 98% of it,
because a broken contact is usually the fringe of a good one, or of a pair that meets often.

| Not built | Why |
| --- | --- |
| Small batches with tokens in them | Each cut still loses a batch, and a weak contact carries only one or two |
| Settlement alone | The tokens of a parting contact would be idle until the next meeting, which is when they were needed |
| Durable settlement records | A restored disk could answer falsely or refund twice. State on the heap needs no further rule. |
| Tokens queued behind the next bodies | It keeps the link full, but puts a whole batch in doubt again |

Two details came from tests. A batch ends before routine bodies once it has an urgent note to relay, or
that note's tokens would wait for them. And a destination stages a note that must wait, so its token no
longer costs a second body ([destination-token.md](destination-token.md)).

Random cuts now almost never hit a debit: the burn test saw no refund of a last token in 100 seeds. It cuts
around one debit in eight on purpose, and 1,000 seeds pass with 4,007 refunds.

## Costs

One 20 s contact with a backlog of 2 kB notes, before and after, both on 0.3.0's radio. Commits are those
of all devices in the run, without the saves.

| Link | Notes for the peer | Commits | Notes to relay | Commits |
| --- | --- | --- | --- | --- |
| 12 kB/s | 96 → 99 | 5 → 66 | 96 → 93 | 5 → 36 |
| 50 kB/s | 421 → 419 | 7 → 71 | 433 → 387 | 8 → 40 |
| 2 MB/s | 16,697 → 16,765 | 129 → 139 | 16,287 → 14,296 | 192 → 123 |

Delivery is pipelined and costs no throughput. Relaying idles for a round trip and a commit after each
batch, which costs 3 to 12%. With instant dials, app bytes fill 0.88 to 0.90 of the whole 20 s when
delivering, and 0.76 to 0.83 when relaying.

On `clinic` with `android` (af3a186), batches sized by the link make 850,000 commits, and fixed batches of
512 KiB make 634,000: a third more, or 27 for each device and day. They also show more notes: a 24 h ratio
of 0.942 against 0.936, and 0.987 against 0.981 for routine notes at 72 h.

## Result

Reporting seeds at 382f439, on `android`:

| Scenario | 24 h share with weak links over that without | Tokens destroyed |
| --- | --- | --- |
| Field wards 21-28 | 0.998, 1.001, 1.000, 1.005, 1.004, 1.005, 0.999, 1.004 | 0.007-0.018% |
| Reference wards 31-33, with files | 0.993, 1.000, 0.986 | 0.026-0.034% |
| `market` 31-33; on `android-slow` | | 0.006-0.014%; 0.13-0.15% |

Seed 33 loses 46 of 5,716 notes, and its late notes with the cause `no_session` rise from 23 to 55. I take
it for noise without having proved that: on `clinic` with files, seeds 105 and 106 give 1.002 and 1.011.
