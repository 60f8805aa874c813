# Reused sequences hid skipped notes

**Found by.** A tester, and facility burn seeds 2971, 5280, 6195 and 70130. In the last, both epochs had a note 2.
The new epoch's note 1 was cancelled, so the old one's expired note 1 got no entry at all.

**Symptom.** A sender was restored with its counter and reused sequences 1 and 2. A member who had those then showed
note 3 of the erased epoch with no entry for its predecessors.

**Cause.** `elsewhere` was left out up to the stream's highest sequence, but sequences are unique only within an epoch.

**Fix.** An epoch's own cursor decides, also for the [last omitted epoch](fenced-sender-no-elsewhere.md). The stream's
highest sequence applies only to epochs that no header has named.

**Cost.** Nothing more.

**Test.** `SkippedNoteEntryTest.reusedSequencesDoNotHideSkippedNotes`, and the seeds in `BurnTest`.
