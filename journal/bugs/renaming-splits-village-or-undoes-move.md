# A renaming split a village, or undid another laptop's move

- **Found:** by a tester. The model test, whose oracle is the operators' own commands, failed 26 of 150 seeds before the fix.
- **Cause:** a village's index and name merged as one value, so a renaming competed with a move. Two renamings were repaired in both directions. The
  model also showed that an entry which joins two branches counted as a new move.
- **Fix:** the index merges alone, all names of one village map to one, and a joining entry changes only what differs from its ancestors' latest
  changes. The first version of that lost a field's first change, which seed 116 of `RosterGraphPropertyTest` found.
- **Cost:** none.
- **Test:** `RosterModelTest`, `LaptopMergeTest.firstChangeOfAFieldAppliesInAnEntryThatJoinsBranches`.
