# `plan` read `2:00` as 02:00 if its row had other days

**Found by** a tester: stops at 11:00 and 12:30 on Mon and Thu, then 2:00 on Mon, gave 19% in time for 25%.

**Cause.** A row was compared only with rows of equal weekdays.

**Fix.** It is compared with the previous stop on each of its days.

**Cost.** An earlier stop that is appended for one day needs AM or a two-digit hour.

**Test.** `ProgrammeReaderTest.afternoonTimeIsRefusedAfterAStopOnOverlappingDays`.
