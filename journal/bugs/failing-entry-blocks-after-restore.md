# A failing entry blocked later ones after a restore

**Found by** a tester.

**Symptom.** An urgent note behind an entry that got 500 was not forwarded.

**Cause.** Probes started after the cursor's index, which was from before the restore.

**Fix.** They start there only if that entry still exists.

**Cost.** None.

**Test.** `InboxReaderTest.entryWithAReusedIndexIsProbedAndInheritsNoMark`
