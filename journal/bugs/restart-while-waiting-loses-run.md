# A machine restarted before its first checkpoint fenced its devices

A tester repeated the command of a machine that was waiting for a third. The run ended `INCOMPLETE`.

**Cause.** No checkpoint and a running peer were taken for lost disks, but a peer starts as soon as its own
neighbors answer.

**Fix.** Each replayer stores a random disk id before its first hello, and peers state the ids with which they
began. A replayer that finds its own id there waits and starts as in a new run. The launcher's marker cannot decide
this: an interrupted replacement has one too, and must still fence.

**Cost.** New fields in the hello and the checkpoint, which only one release ever reads.

**Test.** `ReplayerRecoveryTest.onlyOtherDisksAreFencedIfAPeerBeganBeforeTheFirstCheckpoint`.
