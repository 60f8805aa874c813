# A replay whose real disk was full failed its check

A tester filled the output directory's tmpfs for 20 s while notes expired. `check` reported about 20 notes that "had no outcome yet".
After the first fix, a test showed the same if the device host was killed before the disk had space. A review found that each
recorded fault, also one of 0 s, added 35 minutes to the deadlines.

**Cause.** `check` extends deadlines for a `disk_full` fault, which only `faults.csv` produced. The first fix kept the interval of the
refusals on the heap until the next accepted commit. `check` added the 35 minutes that a crash can lose, although a full disk does not stop the age clock.

**Fix.** A host records a `disk_full` fault from a device's first refused commit until the device last found no space. Until a commit or the end of the
run has recorded it, the interval is in a file that was allocated at the start and is overwritten in place. `check` adds only the fault's duration.

**Cost.** These faults count in the run's metrics. Each device has one more file of 16 bytes, and a synced write for each step that finds the disk full.
A full copy-on-write file system can refuse that write, and a kill then still loses the interval.

**Test.** `RecordingStoreTest`, `DiskStorageTest` and `DowntimeTest`. The tester's replay with a kill of its hosts had 166 violations, and now has none.
