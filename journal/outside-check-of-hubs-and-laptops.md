# The outside check, with hubs and several laptops

**Problem.** Features that each kept the promises have broken them together. Hubs, the roster's graph and delegated keys were
outside the fault run, as were catalog cuts and copied labels.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to impair one device's uplink, when all get one address from the roster | Each process resolves the hub's name to a loopback address of its own, with a proxy behind it | One proxy cannot tell the callers apart. |
| How to make the hubs matter | Three more workers whom only the hubs reach. The others keep their rates and faults. | A signal for everybody hides a dead hub behind the carriers, and dead carriers behind a hub. |
| How to judge the roster | No two valid changes contradict each other, so each must be in every final roster | A copy of the merge would share its mistakes. |
| What the thief changes | An idle device, a name and a new id | A working device's void revocation needs an exception in most rules. Scripts covered that, and a stolen facility. |
| Concurrent replacements | A third replacement ends the conflict | The first version installed the later handset. No date decides, so it lost, and broke eight rules. |

## Changed rules

| Rule | Change | Reason |
| --- | --- | --- |
| Change feed | A tombstone's `sender_status` is compared. | The feed now follows it. The record of `fa229ae5` fails this. |
| Restored copies | The backup must hold the note back, unless it was restored with its counter or has a readdressed id. | Any earlier note passed. |
| Duplicates | A second entry passes if a restore erased the first, and a recorded acceptance followed. | No device can know; it is now a stated limit. |
| Fences | None is required if the backup has the lost store's commit count. | Nothing was lost (seed 8003). |
| Erasure | A removed member may carry a sealed copy. | She is a carrier like any other (8011). |
| Loss warnings, statuses | A retracted note needs no warning. A reload after a publisher's revocation may interrupt an upload. | Both are intended (8022). |
| Gaps | An epoch that no poll saw does not cover an erased note that was shown under another. | A restored sender reused the sequence (8026). |

## Runs

| Seed | Result |
| --- | --- |
| 8001 to 8006, without hubs | Two false alarms and the acceptance above. After an upgrade, a wipe and a restore, nine posts were repeated with other bytes. |
| 8010, 8011 | A fragment with one token did not cross a hub, and a hub took custody. Both are fixed. A revoked publisher's upload got 404. |
| 8021, 8022, 8025 | False loss warnings: a laptop that had not heard of a new member seemed to have removed her. It is fixed. In 8021 a handed-over note was readdressed, and its taker had no copy. In 8022 a 507 came 1 ms after the disk had space again. |
| 8023, 8027, 8029 | No violation |
| 8024, from 0.5.0 | A concurrent edit changed a stored note's author; it is fixed. One read of answers got 409 as its form was replaced. A restored image's feed restarted only at its fence, 5 s late. |
| 8026 | Three notes with one token did not cross the hubs to the facility, and 38 waited behind them. On a LAN they arrived. |
| 8028, from 0.5.0 | A false loss warning, by a node that still ran 0.5.0 |

Scripts that followed the manual found what the runs could not: a reply that reached a namesake, two facilities that merged under one
id, and referrals that stayed hidden after a stolen laptop's change to their facility became void. Those are fixed; two facilities still merge if their names and villages are equal too.

## `BlackBoxIT` on an overloaded machine

On one shared core, the cluster's clock stood at second 83 for five minutes. Clients had abandoned 47,000 posts, and one host had
1,045 threads that polled for them. With one timer for all waiting calls, the failed calls halved and the clock kept moving, but the
run still took over 440 s. On two shared cores it passed before that change.

At a load of 110, the lost machine's test saw no gap: the surviving machine's clocks were at second 17 when the load ended, and the
replacement had joined at 22. That is [the known case](bugs/wall-time-in-fault-tests.md). No limit changed.

The stall of run 8026 had a fix in `d0fab2c1`, with which its saved disks deliver in 5.3 s. Run 8030 on that commit had 2,649 notes, 271 faults and
three violations. One is real: the feed keeps a sender's name from a void entry. Two are the checker's errors, about note files
that a replaced handset rightly refused.

Run 8031, on the same fix, broke three rules. `find_unmarked_skips` gave 462 pairs of notes, from two senders at three members;
`find_false_elsewhere_entries` and `find_unequal_statuses` (a sender's name) gave one each. The fix lets a sender's claim that
nothing precedes a note cross carriers, without the direct session that can fence a restored sender. That is a guess at the cause.
A skipped note is worse than one that waits, so the fix is reverted, and the stall is open again.
