# A replay confirmed a write, and an earlier wipe erased it

A tester wrote to a lagging device after the pace had passed its `disk_wipe`. The write got 201, and the note later got 404.
[Calls without a step](write-waits-for-lagging-device.md) had exposed this for a device that waits for another.

**Cause.** An expedited call ran at the device's own time, with or without a step, although a disk operation lay between that time and the present.

**Fix.** With a call's due time, the replayer sends the time of the device's last wipe, snapshot, rollback or replacement. The host runs
no expedited call before that time. Nor does it run one without a step after a full disk has failed a request with such an operation.

**Cost.** Such a write gets 503 if the device does not catch up. One more field between a replayer and its hosts.

**Test.** `OverdueCallTest` and `CallPermissionTest`; none covers the failed request. The tester's replay now answers 503.
