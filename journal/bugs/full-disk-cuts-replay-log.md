# A full disk cut a replayer's log short

A review of [power-loss-cuts-replay-log](power-loss-cuts-replay-log.md) found it, and a test showed it. If a replayer
restarted before its full disk had space again, the results omitted the energy used since it filled.

**Cause.** Both the checkpoint and the log of the steps needed new blocks, and steps went on after a refused write.

**Fix.** The log's two files are preallocated and overwritten in turn. Each begins with every device's latest state and
the history that is in no part yet, so the log needs no checkpoint. Devices therefore keep running, and refusing writes,
on a full disk. If the log cannot be written even so, steps wait until it can.

**Cost.** Each replayer reserves 1 MiB and 4 KiB a device. On a full file system that copies on write, or once the unwritten
history fills a file, the run waits for space and writes get 503 instead of 507. A restarted replayer writes a checkpoint
before its first step.

**Test.** `ReplayerPowerLossTest`. Its earlier full-disk case refused every sync and expected a durable step, which nothing
can meet. Now one case refuses growth and checks each of 700 steps, and another refuses every sync and checks that the step waits.
A third tears a rotation, because a tester found that a mutant which overwrote the current file passed.
On a tmpfs that was full for 25 s before a replayer's kill, a device's discovery energy was 414 J before the fix and 809 J with it,
against 823 J with free space.
