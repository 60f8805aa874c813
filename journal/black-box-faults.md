# Checking the promises from outside

## Problem

`vikela check` reads what devices record about themselves, in virtual time. It cannot see what an
HTTP client is told, or when. That gap was real: `check` reported no violation in any of the runs in
which clients found the defects below.

## Design

The test is in `cli/src/test/java/org/vikela/cli/blackbox`. Clients write every send and answer to a
record. The validator reads only that record and imports no product class.

| Decision | Reason |
| --- | --- |
| Open-loop load, Zipf senders and destinations | With a fixed pool, one paused hub would block every client and stop the load. |
| A send is recorded before its first attempt | A power loss kills the client too. Its successor retries the open keys. |
| 80% of notes are retried after a 2 s timeout; 20% never | Retries overlap inside a paused process. A refused single attempt must never be shown. |
| TTLs of 2, 6 or 15 wall seconds, or 300 days | With no early expiry allowed, "no note is still `saved` at the end" then requires both delivery and reporting. |
| After the load, all devices but one meet in short markets | A missing outcome cannot be attributed to missing contacts. |
| Copy limits of 5 and 3 (8 and 4 on four machines) | The defaults exceed the number of devices. |
| Machines freeze at agreed wall times | Snapshots whose intervals overlap are one global state, with no channel between clients. |
| Gaps are judged by the handsets' clocks and by the client's | The first is exact to a second. Only the second trusts nothing, and it found the main defect. |

## Defects found

| Symptom | Frequency | Cause and fix |
| --- | --- | --- |
| Expiry and gaps came early by the client's clock: a request with 5 wall seconds to live expired after 1.2. | 91 violations in a run with no faults, 67 in one with faults, and 10 of 20 runs on two cores | A lagging device applied the call at a stale time, then caught up faster than `--speed`. The lag is now added to the lifetime (`6f0df27`). |
| A shown note stayed `saved` for the last 1,430 s, while both ends shared markets. | 1 of 4,340 notes | In a crowd, the sender skipped a destination whose beacon listed the note (`d73bf88`). |
| An upload that a reboot interrupted got 409, which clients do not retry. | 3 of 20 runs | It is now 503 (`d64340b`). |
| An overloaded run starved writes and answered "not running". | 1,070 answers to 12,100 notes in 150 s (401 devices, speed 30) | An overdue call woke its device at the present, which was minutes ahead. It now wakes it at its own time. That size was not rerun. |
| A used idempotency key with another priority, TTL or content type got 201, so an "urgent" note stayed routine. | Always; found by trying the API page's statements, not by this test | Every field is now compared. |

## Results at `6f0df27`

| Run | Confirmed notes | Signals | Freezes of all devices | Violations |
| --- | --- | --- | --- | --- |
| Two cores: default size, seeds 1-9; larger size, seeds 4, 5, 8; 117-121 s each | 5,276 | 170 | 48 | 0 |
| One shared machine: larger size, 360 s of load, seed 3 | 5,278 | 124 | 32 | 0 |
| Four machines, with the faults below | 4,415 | 24 | 6, and 6 partial | 0 |

### Four machines

Four virtual machines of 6 cores ran 81 devices at speed 10, with 20 notes a wall second and 16
unscaled titles. The load lasted 240 s, and 80 devices were in one market from 80 to 160 s.

| Wall second | Fault |
| --- | --- |
| 26 | Power loss on machine 1, which drops unsynced writes; restarted 3 s later |
| 41-56 | Partition between machines 0, 1 and 2, 3 |
| 66-116 | Full disk on machine 2 |
| 98-106 | Machine 3 paused |
| 119 | Power loss on machine 0 |
| 134-146 | Machine 1 receives but cannot send |
| 148-196 | Machine 3 lost, and replaced by one with an empty disk |
| 150 | Power loss on machine 2 |

On surviving disks 1,990 notes ended `delivered`, 1,243 `expired_unconfirmed`, 439 `undeliverable`
and none `saved`. The lost disk held 426 confirmed notes with no outcome. `check` on the full
histories passed and independently counted the same 426. That needs the lost machine's history,
copied before the replacement; without it the verdict is `INCOMPLETE`, with no violation.

### Cost in delay

Waits run from the first attempt until a poll sees the note, for shown notes that cannot expire.

| p50 / p90 / p99 | No faults, `7914228` | Faults, `7914228` | Faults, `6f0df27` |
| --- | --- | --- | --- |
| Urgent wait, virtual s | 192 / 643 / 912 | 537 / 1,339 / 2,174 | 334 / 880 / 1,267 |
| Routine wait, virtual s | 356 / 870 / 1,208 | 618 / 1,513 / 2,460 | 409 / 1,003 / 1,451 |
| Time to `saved`, wall ms | 12 / 172 / 6,413 | 21 / 3,826 / 17,706 | 14 / 1,712 / 26,644 |
| Notes shown / confirmed | 3,344 / 4,804 | 1,913 / 4,340 | 2,069 / 4,415 |

Only the first two columns compare one build: the faults added about 6 virtual minutes to the median
urgent wait and 21 to its p99. Each column is one run, and the fault-free one was on other machines
of the same size, whose speed can differ twofold. The cost is that of all faults together, signals
and freezes included. It omits the notes that the replacement erased or made undeliverable.

## Does the test detect defects?

`RecordValidatorTest` breaks each of the 23 rules in a small record. These changes were also made to a
temporary copy of the product:

| Mutation | Result |
| --- | --- |
| No fsync of the commit log, and one power loss | 87 `SAVED_NOTE_LOST`, 29 `INBOX_NOT_APPEND_ONLY`, 3 `LAST_COPY_DROPPED`, and more |
| Two extra tokens | 727 `COPY_LIMIT_EXCEEDED` |
| Idempotency keys ignored | 85 `IDEMPOTENCY_BROKEN`, 406 `NOTE_SHOWN_TWICE` |
| Gaps released at once | 24 `EARLY_GAP` |
| Gaps released after half the wait | **Not detected** in two runs. Probably a successor seldom arrives alone in the second half of a short lifetime. |

## Mistakes in the test

- The first validator assumed that sequences restart after a destination is reset, and reported one
  false `OUT_OF_ORDER`. They continue. The first entry on a new disk may now skip only notes whose
  sender already shows an outcome. This passes vacuously if the sender is not polled between the
  skip and the expiry.
- The first size (now "larger") took 119-225 s on two cores, with a median of up to 108 s to save a
  note, and retried every 500 ms. With exponential backoff and the fixes above, three of its failing
  seeds took 118 s and passed. The smaller default still failed in 4 of 9 seeds before the fixes.
- Four machines could not hold the pace with 401 devices at speed 30, or 101 at speed 20, even with
  no faults. These contacts overlap, so each cycle is probably one encounter whose steps are serial
  round trips. A 400-device market under HTTP load is therefore unmeasured.

## Second check, at `ea00b34`

| Run | Confirmed notes | Signals | Freezes of all devices | Violations |
| --- | --- | --- | --- | --- |
| Two cores: default size, seeds 21-23 | 1,094 | 30 | 12 | 0 |
| Four machines, seed 31 | 4,340 | 28 | 5, and 7 partial | 0 |

The four machines had the same size and faults as before, each 10 to 16 s later, and machine 3 was
away from 158 to 221 s. On surviving disks 1,986 notes ended `delivered`, 1,254
`expired_unconfirmed`, 311 `undeliverable` and none `saved`. Clients saw 510 gaps, 1,802 correct
file responses and 135 answers of 507. `check` passed, and counted 309 notes erased with the lost
disk. Clients had no outcome for those and two more: one was sent, and one was due to expire, in the
last second before the power loss. The urgent wait was 488 / 1,665 / 2,323 virtual seconds (p50 /
p90 / p99). That is above the earlier run's, with another seed, other machines and a longer outage.

### Early expiry after replayer restarts under overload

In one of four runs on two cores shared with eight busy loops, four notes were
`expired_unconfirmed` 1.3 to 2.6 wall seconds early by the client's clock. `check` passed, so
virtual time was consistent. Both replayers had been killed, at 20 and 37 s, and the notes were saved
at a virtual time 17 wall seconds behind the client's.

The cause was inferred from the code. A restarted replayer's clock stood still until its start-up
ended, and the launcher then adopted that lag. Calls were scheduled by that clock, which later jumped
to a peer's. Since `f58f8e9` the launcher and the replayers use one `PacedTime`, which runs through a
start-up and never goes back.

The fix has unit tests, but is not confirmed from outside. At `f58f8e9`, one run on four machines
(4,381 confirmed notes), three unloaded runs and ten overloaded ones had no early report. Nor did ten
overloaded runs of the build before it, few of which killed both replayers. Seven of the ten overloaded
runs ended with 13 items unresolved in all: nine outlived the scenario, and four expired in its last wall
second, when no poll saw them.
`vikela node` and `simulate` have no paced clock. A machine that restarted while partitioned had the same
symptom; [cluster-recovery.md](cluster-recovery.md#a-clock-that-jumps) has its reproduction and fix.

### Faults that the test does not inject

Temporary scripts, which are not in the repository, drove five paced replays over HTTP, with faults
from `faults.csv`. They ran `inspect` on copies of all data directories, taken under SIGSTOP.

- Notes, two seeds: 23 devices for 60 hours at speed 2,000, with copy limits of 4 and 2. Each run had
  322 notes, 12 rollbacks, 15 clock steps of up to 400 days either way, and 17 freezes.
- Files, three seeds: 13 devices for 14 days at speed 9,000. Ten workers' caches held three titles
  each. One publisher was wiped at hour 44 and never met again; requests for a second one's titles
  then forced evictions. Each run had 20 crashes, 20 clock steps, 2 rollbacks and 15 freezes.

| Statement | Result |
| --- | --- |
| Clock steps cause no early expiry or gap | Held. A gap for a 20-hour note came after 20.1-20.2 hours, with carrier and destination stepped 30 days ahead. None of 73 notes was reported in a gap early. |
| A rollback causes no duplicate, reordering or reused id | Held for 644 notes, 296 of them shown. 60 outbox entries were erased, all saved after their disk's snapshot. No note exceeded its copy limit. |
| `overdue` | Never early or on a routine note; set on failure and cleared on delivery. An idle device showed it after 25-26 hours, because a replay answers reads from the last step, and one that had crashed after 28-29. |
| Withdrawal and replacement | Reached all 12 connected devices, whose copies were deleted. An open request ended `undeliverable`; another device's `DELETE` got 403. A restored disk served the ended title again until its next contact, the publisher's too. |
| A delivered file stays for a day | Held, to the hour, in 281 evictions. No cache exceeded `cache_bytes`, and all 568 downloads had the right hash. |
| The last copy stays, with 6 titles from the wiped publisher | All 6 survived in both runs, through 230 evictions. One was a single copy for over a week. |
| The same with 14 titles | **Full holders evicted the last copy of 5**, within 45 hours of the wipe. |

The last row is the documented limit of promise 4, and `check` passes it. Custody may fill half of a
cache, here one title. Ten workers therefore held custody of only six distinct titles, four of them
in both villages, and the publisher was the only custodian of the rest. Holders trusted their evidence
of it after the wipe, and evicted for their own requests.

In all three runs, a rollback of the second publisher erased a new version before any peer had it.
The replacement had already spread, so the old version was deleted too, and the new one stayed
`available` with no copy anywhere.

Prefetching became more eager after these runs, so three were repeated at `81b861b` with new seeds.
The default size had no violation (seed 24, 359 notes), all of 6 titles survived, and 6 of 14 were lost.

### Review of the smaller default (`707c1f2`)

The commit changes no rule, tolerance, seed or required statistic, and retries remain unlimited.
The validator is therefore as strict, but the workload is lighter: 13 devices for 16, 8 notes a second
for 15, 8 titles for 12 and a signal every 3.5 s for 2.5. Backoff makes fewer attempts overlap.
Progress is harder, with about 3 markets after the load for 6.

The smaller size still detects two extra tokens (306 `COPY_LIMIT_EXCEEDED`), ignored idempotency
keys (35 `IDEMPOTENCY_BROKEN`, 160 `NOTE_SHOWN_TWICE`) and gaps released at once (38 `EARLY_GAP`).
It still misses gaps released after half the wait.

| Size and CPU | Runs | Last note confirmed, wall s | Failed runs |
| --- | --- | --- | --- |
| Default, two cores | 11 | 50-84 | 0 |
| Default, two cores with 2 busy loops | 4 | 71-94 | 0 |
| Default, two cores with 4 busy loops | 8 | 76-135 | 0 |
| Default, two cores with 8 busy loops | 4 | 114-137 | 1 unresolved, 1 early expiry (above) |
| Default, one core | 5 | 122-185 | 3 unresolved |
| Larger, two cores, seeds 1-4 | 4 | 94-145 | 1 unresolved |

Default runs used seed 1, except for seeds 21-23 above. All nine unresolved items had a short
lifetime and were confirmed after 107 s, against a scenario of 110 s. The lag is added to a lifetime,
so theirs outlasted the scenario, and the validator requires an outcome anyway. The safe limit for a
confirmation is 95 s, which leaves the slowest two-core machine a margin of 11 s.

## Third check, at `399afb2`

It followed the changes since `940017d`: the destination's token, cursor reports, idempotency
conflicts, checkpoints while idle, the paced clock's jumps, and file scheduling. The black-box test and
its validator were unchanged.

### Four machines, seed 61

The machines had 8 cores each, and the size was as before. No machine was replaced.

| Wall second | Fault |
| --- | --- |
| 25, 127, 152 | Power loss on machines 1, 0 and 2; each restarted 3 s later |
| 43-56 | Partition between machines 0, 1 and 2, 3 |
| 64-96 | Machine 3 partitioned, and without power from 66 to 78 |
| 103-145 | Full disk on machine 2 |
| 109-117 | Machine 1 paused |
| 147-158 | Machine 1 receives but cannot send |
| 184-212 | Machine 0 partitioned, and without power from 186 to 194 |
| 226 | Power loss on all four; restarted 3 s later |

The test added 30 signals. Neither the validator nor `check` on the full histories found a violation.

| Promise | Record |
| --- | --- |
| 1. Saved data survives | 4,409 confirmed notes, 16 titles, 497 repeated answers, 85 answers of 507 |
| 2. At most once, and whole | 2,831 notes shown in 56,132 inbox reads; 1,792 correct file responses |
| 3. Send order | 668 gaps, none early |
| 4. Copies | 27,634 copies in 10 freezes of all devices and 1 partial; at most 8 of a note, the urgent limit |
| 5. Outcomes | 2,831 notes `delivered`, 1,578 `expired_unconfirmed`, none `saved`; all 1,003 requests ended |

- The two machines that restarted while partitioned confirmed 168 notes before the partition ended. Of
  those, 31 had a short lifetime that spanned the clock's jump, and expired. The client saw each
  expiry 0.3 to 8.9 wall seconds after it was due.
- Cursor reports were in use at their default threshold: heap histograms showed 9 to 38 in each host.
- The urgent wait was 596 / 1,472 / 2,223 virtual seconds (p50 / p90 / p99). The faults differ from
  the earlier runs', so the waits are not comparable.

### Power loss under frequent checkpoints

Only 21 of the 81 databases received rows from a checkpoint in that run. A temporary program therefore
committed 90 KB values without pause to two stores on each machine, and logged each acknowledgement on
another disk. One store checkpointed inside commits, and one through `reserveLogSpace`. Across 15 power
losses on each machine and 202,902 commits, all 112 verified recoveries had every acknowledged commit
and no deleted row. With the log's `fdatasync` removed, 7 of 8 recoveries lost commits.

### On one machine

| Check | Commit | Result |
| --- | --- | --- |
| Three `vikela node` directories that `940017d` wrote, ended by SIGKILL | `399afb2` | API listings (except `age_s`) and `inspect` were equal. A carrier delivered its 60 old copies; all 211 notes arrived once and in order, and 4 files whole. |
| 210 idempotency keys of that build, each repeated unchanged and with five different changes | `399afb2` | Always the first answer, `Idempotency-Conflict` only on a change, and nothing saved |
| `check` on a history of `940017d` | `399afb2` | Passed |
| A replay that was interrupted under `940017d` | `4929481` | **Refused as a run with other options**, because the fingerprint covers the settings. With the new build's fingerprint substituted, its 24 stores resumed and `check` passed. |
| Default size with `message.min_report_senders=1`, seed 51 | `4929481` | No violation in 384 notes |
| Rollbacks and clock steps, as above | `4929481` | No violation in 322 notes, 34 of them in gaps |
| Eviction after a publisher's wipe, as above | `4929481` | All of 6 titles survived. **6 of 14 were lost**, as before: the documented limit of promise 4. |

### Review of the changed tests

| Change | Verdict |
| --- | --- |
| `check` allows `copy_limit` tokens | The limit is right, but **a held-back copy that no device had debited still passed**. Reduced outputs rely on matching credits with debits, so they could have missed one excess copy. Fixed in `e8d0e36`, except for runs of release 0.1.0, which did reserve that token. |
| Burn test | Same seeds, faults and limits. Only the statistic of held-back notes changed, and cursor reports are on. Seeds 20,001 to 20,600 passed. |
| `CorruptionTest` reboots after it corrupts a manifest | Needed to reach the stored manifest, which is now cached. Without the reboot, a read of the corrupt chunk is still refused and the copy is repaired. |
| `StoreCrashTest` retains 25 rows for 40, and checkpoints through `reserveLogSpace` | Checkpoints are about as frequent, and each deleted row is still in the database. Checkpoints inside a commit are now rare in it; the power losses above cover them. |
| The full-disk test frees more pages | It follows the larger log. The fault and its assertions are unchanged. |
| `HostileCarrierTest` skips altered notes that do not decode | A transfer can no longer encode them. |

## Fourth check, at `fc53a6b`

It followed shared syncs, cheaper checkpoints, rejoining, the new note exchange in crowds and the guard for
last copies. The black-box test and its validator were unchanged. **The validator failed the run: nine notes had no
outcome at its end.** No other rule failed, and `check` passed on the full histories.

### Four machines, seed 71

The size was as before, on 6 cores each. The faults were those of the third check, 11 to 20 s later: 9 power
losses, 4 partitions, a pause and a full disk. Two replayers were also killed during the market, and the test
added 27 signals. The run was not repeated.

| Promise | Record | Verdict |
| --- | --- | --- |
| 1. Saved data survives | 4,536 confirmed notes, 16 titles, 558 repeated answers, 1 answer of 507 | Held |
| 2. At most once, and whole | 2,960 notes shown in 56,058 inbox reads; 2,272 correct file responses | Held |
| 3. Send order | 661 gaps, none early | Held |
| 4. Copies | 21,410 copies in 10 freezes of all devices and 1 partial; at most 8 of a note | Held |
| 5. Outcomes | 2,951 `delivered`, 1,576 `expired_unconfirmed`, **9 `saved`**; all 990 requests ended | No wrong report; **9 `NOTE_UNRESOLVED`** |

The urgent wait was 299 / 771 / 1,071 virtual seconds (p50 / p90 / p99), about half of the third check's.

### Receipts are slower than in 0.2.0

All nine were routine notes that were shown during the last market. Their receipts had not reached the
senders when the scenario ended. One cause was a mistake in the test: the fault schedule began 16 s late, so
the last power loss came after the load, in the first of the two markets that the validator relies on.

That is not the only cause. `simulate` ran the same contacts, notes and device outages, without files or
partitions, on seeds 1 to 8:

| Notes still `saved`, sum of all seeds | 0.2.0 | `fc53a6b` |
| --- | --- | --- |
| Outages as recorded | 10, in 6 seeds | 44, in 8 seeds |
| The last outage at its planned time | 3, in 2 seeds | 24, in 8 seeds |
| As recorded, with one more cycle and market | Not run | 0 |

In the second row, 3,161-3,184 notes ended `delivered` with 0.2.0 and 3,014-3,094 with `fc53a6b`. This was a
regression in delay for five-minute markets of 80 devices with low copy limits. Sessions for joining, files
and urgent notes had stopped relaying notes, which left such a market about three partner rounds. Each change
by itself, on the second row:

| At `2527283` | Still `saved` | `delivered` |
| --- | --- | --- |
| No change | 21 | 24,428 |
| Receipt broadcasts wait while the crowd grows | 22 | 24,495 |
| Receipts that arrive during a session are offered | 14 | 24,503 |
| Three dials from the first round | 5 | 24,751 |
| Every session relays notes, which a large market cannot afford | 0 | 25,015 |
| **Partner rounds twice as often below 224 attendees** | 0 | 25,058 |

With that fix, seeds 9 to 16 leave 2 notes `saved`, as 0.2.0 does, and the recorded outages leave 1.

### Other checks

| Check | Result |
| --- | --- |
| Unpaced, 4 machines, 240 devices, 21 days with 3 markets: 18 power losses, a partition, 2 replayers and a host killed | `check` passed on full and reduced histories. All 33,596 notes, 883 requests and 75 titles were submitted exactly once, and no device fenced itself. The 9 losses that were measured changed 196 commit logs. |
| The same for 8 days, with 80 rollbacks of a day and 16 power losses | `check` passed. All 13,035 notes were saved once, and exactly the 80 restored devices fenced themselves. A disk that was full for 14 s refused nothing, so that fault is untested. |
| The store program above, 34 power losses in 192,000 commits | All 68 verified opens had every acknowledged commit and no deleted row. |
| Rollbacks and clock steps, as above | No duplicate or excess copy in 322 notes; `check` passed. On idle devices `overdue` appeared after 26-29 hours. |
| Eviction after a publisher's wipe, 14 titles, two seeds | **Full holders evicted the last copy of 2** on the third check's seed, where they had evicted 4, and of none on a new seed. Another 2 and 1 had no copy but the publisher's. Both are documented limits. |
| `tiny`, replayed by 0.2.0 | `inspect` was equal for all 24 stores, `check` passed, and `report` gave the same figures. An interrupted run resumed with the new fingerprint substituted, and passed. |
| Three `vikela node` directories of 0.2.0, ended by SIGKILL | Equal listings and idempotent answers; all 211 notes arrived once and in order, and 4 files whole. |
| Fault tests changed since `7f5d112` | None is less strict: the edits follow renamed constants, wire formats and beacon windows. `RoutingTest` lost one test of the router's policy, which injects no fault. |

## Fifth check, at `f3c8b1a`

Release 0.3.0 holds partner rounds more often in mid-sized crowds (`52166d9`). It ran once with the fourth
check's validator, seed 71, workload and limits, on four machines of 6 cores. **Neither the validator nor `check` on
the full histories found a violation.**

The faults followed the third check's table to within a second: 9 power losses, 4 partitions, a pause and a
full disk. The replayers of machines 0 and 3 were also killed, at 103 and 135 s, and the test added 25 signals.

| Promise | Record |
| --- | --- |
| 1. Saved data survives | 4,400 confirmed notes, 16 titles, 532 repeated answers |
| 2. At most once, and whole | 2,874 notes shown in 56,202 inbox reads; 2,326 correct file responses |
| 3. Send order | 661 gaps, none early |
| 4. Copies | 21,967 copies in 10 freezes of all devices and 1 partial; at most 8 of a note |
| 5. Outcomes | 2,871 `delivered`, 1,529 `expired_unconfirmed`, none `saved`; all 995 requests ended |

- The build and the timing of the faults both differ from the failed run's. This one run does not show which
  of them removed the unresolved notes, or that receipts are as fast as in 0.2.0.
- The full disk had 68 KiB free just after it was filled, and no call got 507, so refused writes were not
  observed in this run.
- The urgent wait was 326 / 786 / 1,100 virtual seconds (p50 / p90 / p99).

## The earlier size again, and stricter rules

`707c1f2` lightened the test after failures, which was wrong. It is reverted, backoff included.

### What the test could not see

- Its rule for a replaced disk passed unless a poll contradicted it, and `BlackBoxIT` replaced no disk. A
  skipped note now needs an outcome that could be true at the time of the skip. Only a note whose sender's
  disk was lost too is excused.
- Almost no gap came from a timer: 1 of 273 in four runs was within 10 s of its expiry.

A second run therefore strands about half of a sender's notes on a dead end, and replaces the destination's
machine. It fails unless it saw gaps at their expiry, resumed streams and undeliverable notes: 16, 3 and 17
in the first run, which also had 10 readdressed notes with new sequences.

| Mutation of `core` | Result |
| --- | --- |
| Gaps released after half the wait | 10 `EARLY_GAP` in the new run; still none in the old one |
| `undeliverable` in place of expiry | `check` on `tiny`: 47 violations |
| Carriers never delete bodies | `check` on `tiny`: 24 violations |

The validator also checks epochs and ages. Its first age rule assumed that `sent_at` has milliseconds and that
`delay_s` is right to 2 s. The former has whole seconds, and the latter was up to 9 s low, so it may be 60 s low.

### Defects found

| Symptom | Cause and fix |
| --- | --- |
| A device stopped scanning with most of its energy left, and four requests stayed open. | Its reserves were shares of a full budget, which exceeded its short first period. They are now capped by what can be spent before the charge. |
| A truncated `commit.log` gave `INCOMPLETE`, not `FAILED`, in `ReplayFaultIT`. | The last 250 ms of history were only in that file. An API write now syncs the history. |
| On two cores, saves took over 100 s, and the last ones outlived the scenario. | Hosts spent 49-60 CPU seconds compiling and 34-38 stepping. See below. |

| Two cores, seed 1 | CPU seconds | Slowest save, s | Runs passed |
| --- | --- | --- | --- |
| Default compilers | 279-422 | 118-167 | 0 of 3 |
| No optimizing compiler, in the client too | 164-172 | 40-56 | 2 of 2 |
| **None in the cluster, and one repeated step request for all of a device's waiting calls** | 157-268 | 28-75 | 15 of 16; see below |
| The same, but cryptography is optimized | 170-367 | 57-182 | 1 of 3 |
| The chosen one, but restarted devices catch up instead of skipping to the present | 167-172 | 40 | 2 of 2, but no faster, so dropped |

Cryptography is 85% of stepping without the optimizing compiler, but optimizing only that leaves all other
code profiling itself. The shared step request was not measured alone.

**The margin is thin.** The sixteenth run, on the slowest of eight machines, was half done after 150 s and
was not judged; runs with that profile had failed. The probable cause is that a device ahead of a lagging
encounter runs no call until that arrives, while the clients' retries take more of the CPU.

### Review of the fault tests changed since 0.3.0

| Change | Verdict |
| --- | --- |
| The burn test's inbox checker forgot a log at each disk fault. | Weaker: no order across resets, and a gap could stand for a shown note. Both restored; seeds 1-400 pass. |
| The crowd fuzzers went with the broadcast protocol. | Weaker: altered adverts fail their MAC, so nothing fuzzed the hints. A new target seals them. |
| The reflected frame became a frame under another key. | Weaker; restored on real session keys. |
| The full-disk test moved to a simulated disk. | SQLite's own error was untested; restored. |
| A crash may stall a crowd's channel for 60 s. | Weaker; it is 30 s again, for owner and client. |
| The burn test runs two test routers for `prophet` and `spray-and-focus`. | Those baselines left `core`, and are no longer burned. |
| The new damage test excuses a last record that is lost with its end marker. | The store cannot tell that from a torn write. |
| Custody, revocation, corruption, store crashes, replay faults, the checker | As strict or stricter, or they follow a changed requirement. |

The four fuzz targets ran 11,443 guided inputs, and three of them 8,232 random ones, with no failure.

## Real nodes, for 0.4.0

A model that wrote none of the code listed the manual's promises, and checked them with temporary Python
scripts that share no code with the product. Thirteen `vikela node` processes with 64 MB heaps ran on
loopback, linked by 20 relays, so that workers reached two clinics only through carriers. Each run sent
20 notes a second for 100 s, three sevenths with lifetimes of 3 to 20 s, with retries and 16 titles.
`inbox --cursor --webhook` read one clinic. Eleven senders had copy limits of 2 to 6, or all had 48.

Each run had about 50 kills, 12 pauses, 90 cut, stalled or one-way links, 13 restores or wipes with the
counter kept, lost or restored, 55 flipped bits (8 in the first run), 3 full disks, an enrolment, a
revocation and a replacement. `inspect` read all nodes in 8 freezes. A node was cut off and polled before it
lost its disk, so the record has what that disk had shown.

Nine runs confirmed 15,375 notes. The last two, at `58f4c25`, had no violation:

| Promise | Record of those two runs |
| --- | --- |
| Saved data survives; a key repeats its answer; a refused call saves nothing | 3,497 notes, 32 titles, 43 answers of 507 |
| At most once, and whole | 2,974 notes shown, 1,056 correct downloads, 2 cut short |
| Send order, and no early gap | 55 gaps, 54 of them for confirmed notes |
| Copy limit, and a title's last copy | 4,017 copies; 130 times a note was at its limit |
| Outcomes are true, and never early | 2,287 `delivered`, 124 `expired_unconfirmed`, 169 `undeliverable`, 91 still live; all 160 requests ended |
| A cursor neither skips nor repeats | 978 webhook calls across 4 lost disks |
| Lost disks fence, damage is named, revoked notes are quarantined | 26 disks, 22 damaged notes and files, 6 quarantined |
| Ages are never overstated | `delay_s` was at most 3.7 s low |

**One defect.** At `d50136b`, 14 requests on revoked or replaced handsets were still open long after their
expiry. The rounding that lets expiries share wakes tested a flag that also meant "withdrawn". `3e4ff30`
fixes it, and both seeds then passed.

**A second defect, which a relaxed rule hid.** A sender's last token never moves. A note whose other tokens were
lost therefore stayed with its sender although a live path existed, and blocked the later notes of its stream,
urgent ones too. With small limits, every run ended with 11 to 91 such notes, after carriers were fenced or
revoked, or notes were readdressed. At 48, one run in four ended with 23, after damage had fenced their sender.

The validator first required an outcome for every note. After that rule failed, it was changed to count these
notes apart, which was wrong; "no violation" above depends on that change. With the strict rule restored, the
last run of seed 6 has 96 violations: 91 notes with no outcome, 5 of which also count as stuck streams.

[Transit](transit.md) fixes the defect. It ran with the same seeds, load and faults, and the strict rule:

| Seed; limits | Confirmed notes | Still `saved` | Recovery, s | Violations |
| --- | --- | --- | --- | --- |
| 6; small | 1,620 | 0 | 13 | One exit, one unexpected 400 |
| 5; 48 | 1,716 | 0 | 14 | One exit |
| 6; small, repeated | 1,657 | 0 | 24 | 0 |
| 5; 48, repeated | 1,689 | 0 | 16 | 0 |

Both exits were by SIGHUP, of nodes that were paused when the shell that had launched the recorders ended. The
runs were repeated under a shell that stayed. **The 400 was a defect,** and its absence from the repeat was
chance: half a second after it started from a wiped store, a clinic had only its first roster, and refused a
note to an enrolled worker as "not in the roster". Its status had `roster_current` false, and it had the whole
roster two seconds later. A client does not retry a 400, so the answer is now 503 until the roster is
confirmed (`MembershipTest`).

**The last repeat, on `f460388`, with the validator unchanged.** Seed 5 had no finding. Seed 6 had two:

- The new 503 counts as an unexpected status.
- One saved note left its sender's outbox after six simultaneous bit flips aimed at note texts, probably
  because they hit both copies of its row. The device fenced itself and reported a lost `outbox_note`, but
  with an empty id. This is not fixed.

**Mistakes in the validator.** It detects 25 of 25 altered records, but at first missed a deleted title, because any
two lost disks excused that. It also raised false alarms, each traced in the record before its rule changed.
It matched gaps to a note of another epoch, took a response that a kill had cut for a failure, and did not
expect a repaired store's report, or the fence after flips in both copies of a key.

| Test reviewed | Verdict |
| --- | --- |
| Burn: one restored counter excused every later reordering, and any stall behind an erased entry. | Too loose. The first excuse is narrowed and the second removed; seeds 1-2,000 pass. |
| The narrowed excuse, reviewed by another model | Stricter than before, but it outlasted a second showing of the erased note. It now ends there; seeds 1-2,000 pass. |
| Burn: revived tokens, and repeats or gaps for erased entries | These are the documented limits. |
| `delay_s` may be 60 s low; a lost machine's clients need not retry; the truncated log | Kept. The manual allows an hour's error. |
| Crowds: the receipt after a carrier's delivery, and the rare form | Ported; the form now needs a second custodian, not one in each village. |
| Crowds: the drained publisher | Its energy exception was gone: it served 0 of 26 requesters, and 25 with ten times the budget. [Fixed and ported](crowd-admission.md#a-publisher-without-spare-energy) afterwards. |

## Not covered

No outside check covers the energy budget. Revocation, corrupt chunks, eviction, rollbacks, clock
steps, withdrawal and `overdue` were checked by temporary scripts, and are not in `BlackBoxIT`. A seed fixes the
contacts and the order of faults, but not their timing against the processes.

## Repeating the runs

```sh
# The default size, as in CI:
mvn -pl cli -am verify -Dtest=RecordValidatorTest -Dit.test=BlackBoxIT \
  -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false

mvn -q -Dquick -Dmaven.test.skip=false -DskipTests package dependency:copy-dependencies
TARGET=$PWD/cli/target
run_black_box() {
  java -Dvikela.executable="$TARGET/vikela/bin/vikela" \
    -cp "$TARGET/test-classes:$TARGET/classes:$TARGET/dependency/*" \
    org.vikela.cli.blackbox.BlackBoxMain "$@"
}

# A longer run. Use a new directory for each run: an existing record is resumed.
run_black_box record runs/long runs/long/record.jsonl --seed 3 --load-s 360
run_black_box validate runs/long/record.jsonl
```

On several machines, copy `cli/target` to each, and put a [hosts file](../docs/replay.md) named
`hosts` in `$RUN`, on the disk that will fail. Keep `$RECORD` on another disk. Wall clocks must agree
within 250 ms. About 8 s before the Unix time `$START`, run on machine `$I`:

```sh
run_black_box record "$RUN" "$RECORD" --hosts hosts --host-index "$I" --start-epoch-s "$START" \
  --villages 4 --village-size 20 --devices-per-process 7 --replayers 1 --speed 10 \
  --load-s 240 --recovery-s 150 --notes-per-s 5 --titles 16 \
  --urgent-copy-limit 8 --routine-copy-limit 4 \
  --fault-interval-ms 30000 --snapshot-interval-ms 20000   # both 0 for the fault-free run
```

Add `--full-disk` on a machine whose disk you will fill.
After a power loss, repeat the command. Before replacing a machine, power it off and copy its record
and `$RUN/run/history`; on the new one, add `--replaced` and start a new record. At the end, pass all
five records to `run_black_box validate`. Add the lost machine's `*.part` files to its successor's
`history/`, and pass the four `run` directories to `vikela check`.

The same run was repeated after f48b305, which lets a repeated note renew the age of a held-back one:
4,428 confirmed notes, 661 gaps, none early, and no violation. Whether it took that path was not recorded.
