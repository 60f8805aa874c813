# A replay whose real disk was full failed its check

A tester filled the output directory's tmpfs for 20 s while notes expired. `check` reported about 20 notes that "had no outcome yet".

**Cause.** `check` extends deadlines for a `disk_full` fault, which only `faults.csv` produced. A host recorded nothing when its real disk refused a commit.

**Fix.** A host records a `disk_full` fault from a device's first refused commit to its last, with the next accepted commit or at the end of the run.
`check` is unchanged, and treats it as it treats a scenario's fault.

**Cost.** These faults count in the run's metrics. A host that is killed while the disk is still full loses the interval, which it had no space to store,
so `check` can still fail such a run.

**Test.** `RecordingStoreTest`, whose kill case is expected to fail. The tester's replay now passes.
