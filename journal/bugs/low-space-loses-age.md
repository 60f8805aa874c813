# With under 1 MiB free, a reboot lost all age since the last commit

A tester replayed a crash of one second with 600 KiB free. The note's expiry was reported 54,232 s late.

**Cause.** `Sweeper` saved the age clock only with the spare space that optional writes need, although that commit is small.

**Fix.** A device that holds a note saves it with 64 KiB free. A disk that accepts no commit cannot record the time at all;
a peer's proof of the outage still restores it.

A second tester found the fix incomplete. With up to 576 KiB free, the first save can extend the commit log by the rest of the disk,
and later saves are skipped although the log has room. Counting that room needs a new method of `Store`, and was not tried.

**Cost.** A save that is refused in that range ends the open sessions, at intervals that grow from five minutes to an hour.

**Test.** `AgeTest.rebootWithLittleFreeSpaceLosesAtMostThirtyMinutes`. `rebootWithAFullDiskLosesAtMostThirtyMinutes` is expected to fail.
