# A probed entry inherited the mark of its index

**Found by** a tester.

**Symptom.** After a restore, a note whose photo was refused was marked `forwarded`.

**Cause.** The cursor's records of a reused index were not cleared for an entry that was sent as a probe.

**Fix.** They are cleared when the probe is completed.

**Cost.** None.

**Test.** `InboxReaderTest.entryWithAReusedIndexIsProbedAndInheritsNoMark`
