# Leases in the checkpoint log

## Problem

The [fix for a power loss](bugs/power-loss-cuts-replay-log.md) synced the replayer's log before every batch, on the thread that
runs the engine. A contact is about 200 batches, so `replay` became up to 3.8 times slower.

## Options

| option | verdict |
| --- | --- |
| The ledger in the device's own commit | Not built. An erased store would again [lose the time](bugs/resumed-clock-hides-erased-notes.md), and seven steps in eight commit nothing. |
| A time bound for each encounter | Not built. A restart would skip the rest of a market, and energy would have no bound. |
| Only sharing syncs, on another thread | Half of the choice. Alone, it leaves a sync in each of a market's dependent round trips. |
| A lease for each device, and shared syncs | Chosen |

## Design

An entry says that the device may run for 60 more virtual seconds and spend 0.5% of a period's budget. A restart assumes that it did.
A step in the second half of a lease appends the next one without a sync. The first device that passes its durable lease
waits for a sync, which covers every renewal. That wait is on another thread, so other encounters continue.

A boot, and each step of a paced run, is still logged exactly and synced at once. `ReplayerPowerLossTest` is unchanged, but its steps
are boots. `LeaseTest` cuts the power after each step of random sequences with leases.

**Cost.** After a kill or power loss, a device is off for up to a virtual minute more, and is charged up to 0.5% too much.

## Idle devices

With leases of 60 s alone, each idle step still waited for a sync. A lease that begins outside a contact now extends to the device's next
contact, gathering or coverage, for at most an hour. A restart then skips no more of any contact than before, but may send a note up to
an hour late. Two days of `nation --villages 10 --seed 100` made 178,000 syncs instead of 212,000; the rest are nearly all the devices' own.

## Gain

`n10` of [the transport's journal](replay-transport.md) took 99 s on 8 idle cores, with that entry's changes too. Release 0.5.0 had taken 381
and 392 s, and 102 s with the sync deleted, **on another machine and with older device code**. The two were not timed alternately, and the leases were not timed alone.
