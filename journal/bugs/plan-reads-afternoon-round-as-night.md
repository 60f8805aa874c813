# An afternoon round was planned at night

A tester wrote a courier's stops as 1:00 to 5:00.

**Cause.** A time was refused as ambiguous only if it preceded the stop above it.

**Fix.** A round that starts before 06:00 and ends before 09:00 is refused, unless a stop says AM.

**Cost.** A true night round must say AM.

**Test.** `ProgrammeReaderTest.roundBeforeSixIsRefusedUnlessItSaysAm`
