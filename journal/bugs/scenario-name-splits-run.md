# Machines with differently named scenario directories were checked as separate runs

A tester copied one scenario to `district` on one machine and to `scenario` on another. They ran together, but `check` gave two `INCOMPLETE` runs.

**Cause.** `check` and `report` compared the directory's name, which the machines themselves do not.

**Fix.** They ignore it. The digests of the scenario's files and the disks' ids still tell runs apart.

**Test.** `MissingHistoryTest.mergesMachinesWhoseScenarioDirectoriesHaveDifferentNames`.
