# One deterministic engine for `simulate` and `replay`

## Problem

A run must give the same results on one thread, on 32, and on many machines, with no global barrier.
Two engines that had to agree to the microsecond would drift apart at the first change.

## Decision

An encounter is a state machine (`EncounterRun`) that returns what it needs next: replies to a batch
of steps, a participant, or a later time limit. It has no thread, socket or wall clock. A device's
radio and ledger state is an immutable record, handed over at each boundary of a stay, in `simulate`
too. Floating-point energy is therefore summed in the same segments everywhere. Loss, wander, charge
times and entropy are hashes of the seed and their coordinates, so no generator is shared. The
interval between two stays is an encounter of one, which leaves a single code path.

## Options

These were rejected by reasoning, and not built.

| Option | Why not |
| --- | --- |
| An encounter takes all its participants at its start, and returns them at its end | It deadlocks. Let B meet A during 0-10 s and C during 90-100 s within one encounter, and let A meet C at 40 s. The encounter waits for C, which waits for A, which the encounter holds. Admitting and releasing each device at its own times has no cycle, since the earliest unfinished event is never blocked. |
| Global windows of one latency | 21 days are 91 million windows of 20 ms. |
| Optimistic execution with rollback | A step is a durable commit in another process, and cannot be undone. |
| Send the device's disk to the arbiter | A disk is megabytes to gigabytes; a session is kilobytes. |

## Requests with an unknown outcome

A process may die between its commit and its reply. The first plan was to repeat notes with an
idempotency key. That fails for disk faults: a repeated wipe would erase notes saved after the first
one, and a wipe also erases the keys. Each scenario operation has a sequence number instead, and the
storage keeps the next number beside the history, atomically with each commit and outside the rows
that faults replace. A device whose reply was lost is also rebooted, because the reply may have held
its only `SetSchedule`.

Traffic for a crashed device is moved to its restart when the workload is built. Queueing it would
have run it before a wipe that happens later in the same outage, and recorded a save after the fault
that erases it.

## Evidence

`SimulatorTest` compares a hash of every history record on 1 and 5 threads, with a market and faults
of every kind.
