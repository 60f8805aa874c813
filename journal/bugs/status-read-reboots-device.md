# Reading a status at the start of a paced replay rebooted a device

A tester ran `vikela status --cluster` before the last machine had started. The results had a crash that nobody had injected.

**Cause.** A read before a device's first step is queued like a write. The replayer took it for a client that may have started a lifetime, so the late machine's
devices were off while its clock caught up.

**Fix.** A host states whether a queued call may write.

**Test.** `CallQueueTest.queryIsNotAnnouncedAsAWriteEvenWhenItIsRepeated`.
