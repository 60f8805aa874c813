# `check` allowed twice for one real full disk

A tester found it in a review. With every outcome removed from a replay's history, `check` reported 212 violations, and
1,022 without that history's `disk_full` record.

**Cause.** A replayer records a device that cannot run a scenario's operation as crashed, and its host records the same
interval as `disk_full`. `Downtime` added both.

**Fix.** A full disk or pause ends where a crash begins that covers the rest of it.

**Cost.** None. Each `disk_full` record still adds 35 minutes to a note's deadline, and other overlaps still count twice.

**Test.** `DowntimeTest`.
