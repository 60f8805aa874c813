# `check` merged machines of different runs

A tester found it by reading, and tests confirmed it for different scenarios and for two replays of equal inputs.

**Cause.** Outputs were grouped by the scenario's name and the settings only.

**Fix.** A replay writes its fingerprint, with the digests of the scenario's files, to `inputs.txt` beside the
history and the reduction. Outputs are grouped by it too.

For equal inputs, a run id would need agreement among machines that never connect. Each replayer instead lists its own
and its peers' random disk ids in a `.disks` file. Outputs that share an id, directly or through others, form a group,
which keeps a replacement machine in its run. Two groups that list the same replayer are different runs. Groups with no
replayer in common still merge. If they make a complete run, they share no contact and cannot have affected each other.

**Cost.** Small files; the output of 0.4.0 is grouped as before.

**Test.** `MissingHistoryTest.doesNotMergeMachinesWithDifferentInputs` and `groupsMachinesByTheirDisks`, and
`ReplayResumeIT.machinesOfTwoReplaysWithEqualInputsAreNotMerged`.
