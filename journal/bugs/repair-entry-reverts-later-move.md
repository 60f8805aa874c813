# A push's repair of a renamed village undid another laptop's later move

- **Found:** by a tester, as seed 379 of `RosterModelTest`.
- **Cause:** an entry that joins two concurrent moves states the winner's village. That counted as a move, and beat the correction of the winner.
- **Fix:** for a name, village or district, such an entry changes nothing by repeating the winner. That covers a replacement or a countersignature too,
  which a mark on repairs would not.
- **Cost:** no change of format. In that history, devices of 0.6.0 keep the former village until an upgraded laptop has pushed.
- **Tests:** `LaptopConflictTest.repairOfAVillageUndoesNoLaterMove`, and that seed. 1,500 seeds pass.
