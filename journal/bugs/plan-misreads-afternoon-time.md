# `plan` read a last stop at `2:00` as 02:00

A tester gave a round the times 11:00, 12:30 and 2:00, and got 14% in time for 26%.

**Cause.** Stops are sorted by time, so the last became the first.

**Fix.** A time without AM is refused if it precedes the courier's previous row for the same days, and would not as
PM.

**Cost.** Such rows must be reordered, or say AM.

**Test.** `ProgrammeReaderTest.stopThatIsInOrderOnlyAsAnAfternoonTimeIsRefusedUnlessItSaysAm`.
