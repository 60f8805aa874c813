# Correcting a carrier's date aged its notes

- **Found:** by a tester. After a correction by 30 days, notes that were seconds old were `late` and `overdue`.
- **Cause:** Each forward step of the wall clock counted as a suspend, although a monotonic clock with a boot id counts
  suspend itself.
- **Fix:** Under one boot id, such a step marks the ages as uncertain and adds nothing to them. It stays an outage of
  unknown length, because a paused virtual machine looks the same.
- **Cost:** After such a pause, `overdue` is late until a peer proves the time. The destination still gets the delay
  from both wall clocks, so a note that was saved under a wrong date and then corrected [can be `late`
  there](date-correction-makes-own-note-late.md).
- **Test:** `AgeTest.dateCorrectionOfARunningDeviceDoesNotAgeItsNotes`;
  `pauseThatTheHardwareClockMissedStillDelaysANote` guards the other case.
