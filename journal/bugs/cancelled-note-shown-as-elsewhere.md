# A colleague got an `elsewhere` entry for a cancelled note

**Found** by a tester. A note to a facility was cancelled after a failed commit and a later note.

**Cause.** An entry's summary stated only the cancellations of its own epoch. Since
[a note stays cancellable after a failed commit](full-disk-ends-cancellation.md), its successor can have a later epoch.

**Fix.** The summary states the earlier cancellations of the whole stream.

**Cost.** Summaries repeat the ranges of earlier epochs, within the same limit of 256.

**Test.** `FacilityFailedCommitTest`.
