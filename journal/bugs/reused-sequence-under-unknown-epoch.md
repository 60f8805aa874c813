# A reused sequence under an `elsewhere` entry of epoch 0 gets no second entry

**Cause.** A header names only the last of the epochs that it omits. A member who later hears of an epoch with those numbers cannot tell a
restored sender's new one from one that the entry already covers.

**Considered, and not built.**

| Option | Why not |
| --- | --- |
| An entry for every newly named epoch | Each old note that a carrier brings late would list its predecessors twice. |
| That only if the epoch ends after the covered numbers, which proves it new | It leaves the case of a short epoch, as in the test. |
| Every omitted epoch in every header | A header would grow with each start of its sender. |

**Cost.** One entry stands for two notes. Each is shown once, when a colleague or a carrier brings it.

**Test.** `SkippedNoteEntryTest.sequenceThatIsReusedUnderAnEntryOfAnUnknownEpochGetsASecondEntry` is expected to fail, and
`noteThatReusesASequenceOfAnUnknownEpochIsShownOnce` passes.
