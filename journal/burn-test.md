# The burn test and fuzzing

## Does the burn test find bugs?

Its first 100 seeds passed at once, which said little. So I broke the product in eight ways, one at a
time, and counted the seeds that failed.

| Deliberate bug | First workload, of 100 | Final workload, of 100 |
| --- | --- | --- |
| A giver does not debit | 63 | 76 |
| Fencing keeps copies | 30 | 31 |
| A received age is doubled | 31 | 26 |
| The sender gives its last token | 13 | 15 |
| A refund is doubled | 0 | 6 |
| A gap is released 1% early | 2 | 2 |
| Fencing keeps held-back notes | 0 | 0 (6 of 1,000) |
| No gap timer after a reboot | 0 | 0 (4 of 1,000) |

Random contacts among a few devices mostly deliver directly and in order, and a peer that accepts an
offer almost never refuses the transfer. The workload now hands notes to carriers that are then delayed,
and toggles free space every 40 ms. Refunds rose from about 10 to 179 in 100 seeds. The last two bugs
are still too rare for the default seeds, so `FencingTest` and `OrderingTest` cover them.

## Results

Seeds 1 to 10,000 at cc1a332: **no violation**, in 4.2 million commits, with 353,223 notes, 51,659 gaps,
13,335 refunds, 57,847 swapped disks, 88,285 releases of custody and 16,221 evictions. An earlier run
found one real bug, in [gap release](gap-release.md).

It does not model a commit counter that loses a write, torn writes inside the store, rot or radio sleep.
It missed a loop in which three neighbors passed tokens in a circle and redialed each other for two
hours, 53,738 sessions instead of 754: no promise was broken, and a simulated market showed it. A note
now reopens sessions once (f4e11fd).

## Fuzzing

Random bytes do not get past the handshake, and rarely reach a state such as "a transfer is outstanding".
So two real devices run a session that has something of everything, and the fuzzer's input is a list of
edits to one side's plaintext, applied with that side's keys. A new channel is covered without new code.
The price is about 85 executions a second, so this is a shallow search.

| Target | Executions | Findings |
| --- | --- | --- |
| Messages of every channel | 51,543 at 5e497d9, and 71,000 on earlier formats | None |
| Handshake and framing | 51,605 | None |
| Beacons and broadcasts outside a crowd | 13,635 | None |
| The same inside a crowd of 14 | 6,129 | None |

## After the destination's token and cursor reports

Seeds 1 to 1,000 at 937c3d0: no violation in 429,707 commits, with 35,226 notes, 519 of them held back. Test
devices make cursor reports for a single sender, so the burn test and the fuzzer reach them. A report that
wrongly covers later notes breaks no promise, because the sender keeps its copy, so the burn test passes
with that bug; `CursorReportTest` fails.

## Allowances

[What the checkers allow](burn-allowances.md) after each kind of fault has a file of its own.
