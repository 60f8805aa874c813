# A power loss cut a replayer's log short

A review of [kill-forgets-energy](kill-forgets-energy.md) found it, and a test showed it. After a power loss, a resumed
replay omitted up to a wall second of energy. If a store was also erased, `check` could say `INCOMPLETE` instead of `FAILED`,
as in [resumed-clock-hides-erased-notes](resumed-clock-hides-erased-notes.md).

**Cause.** The log of the steps was not synced, so a device's commits could outlive it.

**Fix.** The replayer syncs the log before it sends a batch of steps to a host. Concurrent batches share a sync.

**Cost.** Up to one sync for each batch. One day of `tiny` at `--speed max` took 38 s against 44 s before, in one run each on a
busy machine whose disk syncs in 0.2 ms. A tester's one concurrent pair of replays took 128 s against 65 s, with the cause not isolated.
Slower disks and larger scenarios are not measured.

A [full disk](full-disk-cuts-replay-log.md) had both effects too.

**Test.** `ReplayerPowerLossTest`, which keeps each file as it was at its last sync.
