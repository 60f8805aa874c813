# A write waited minutes for another, lagging device

`BlackBoxIT` failed on overloaded machines when a write was confirmed after wall second 180, because its lifetime then
outlasted the scenario. On two shared cores, one device's status answered in 3 ms while its writes timed out for over 200 s.

**Cause.** A write ran only in a step. A device that had kept the pace was handed to its next encounter, which waited for
a lagging device, so it got no step even at its own time. Nor could a restarted host boot such a device. The clients' retries
then took processor time from the lagging devices.

**Fix.** If an expedited call gets no step in 500 ms, the host asks its replayer to allow it without one. It then runs at
the time of the last step, and adds its lag to a lifetime as before. A restarted host gets the clocks for a boot at the
device's resume time, where the replayer begins an outage. The replayer refuses if the scenario has the device off or
paused, or a disk fault or replacement must precede that boot.

A first version booted with the clocks of the latest request. A restarted replayer has none, and one host's writes still took until second 229.

**Cost.** Two more messages between a host and its replayer. Such a note's `saved_at` is that of the device's last step.
A machine can still be too slow to end the scenario within the test's 440 s.

**Test.** `OverdueCallTest` and `CallPermissionTest`. In a replay of three devices, of which one was paused repeatedly, a
write to the waiting one got 503 after 13 s before the fix, and 201 with it.
