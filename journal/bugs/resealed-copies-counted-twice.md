# A resealed note's copies were counted twice

A tester saw `copies_made_per_note` differ between one machine and three, with equal digests.

**Cause.** On the sender's machine, each sealed form has the counts of all forms, and all were summed.

**Fix.** Only the first form is summed.

**Cost.** None.

**Test.** `RunAnalysisTest.countsEachCopyOfAResealedNoteOnce`.
