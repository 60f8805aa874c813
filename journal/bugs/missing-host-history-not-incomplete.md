# `check` passed a history with no commits

A tester removed or cut hosts' part files, and got `PASSED` or violations that never happened.

**Cause.** A device counted as complete if its totals, in another part, reached the end and its ordinals had no
hole. A missing tail is no hole.

**Fix.** Hosts and the simulator end each device's history with `CommitsEnded`, which names its last ordinal, and
`check` requires both.

**Cost.** `run.json` has version 5. Version 4 is still read, without this check.

**Test.** `MissingHistoryTest.reportsALostTailOfCommits` and `passesAHistoryOfThePreviousRelease`.
