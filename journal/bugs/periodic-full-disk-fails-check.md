# `check` failed a run whose short full disks covered each retry

A reviewer filled a disk for 200 s of every 300 s, and a correct run ended `FAILED`.

**Cause.** Since [a full disk counts only for its duration](real-full-disk-fails-check.md), the gaps counted as usable. A device
repeats a refused commit only after five minutes.

**Fix.** A gap of under five minutes between two full disks is part of the outage, as the reviewer proposed.

**Cost.** None for a single full disk.

**Test.** `DowntimeTest.fullDisksExtendANoteDeadlineOnlyByTheirDurations`.
