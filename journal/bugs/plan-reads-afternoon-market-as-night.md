# `plan` held a market from 2:00 to 4:00 at night

A tester wrote those times, and workers arrived at 02:00.

**Cause.** Only couriers' stops were checked for an ambiguous time.

**Fix.** A market or meeting that starts before 06:00 is refused unless its start says AM, or its end rules out the
afternoon. A second tester added the case `2:00` to `4:00 PM`.

**Cost.** Such an event needs its start as text with AM.

**Test.** `ProgrammeReaderTest.eventBeforeSixIsRefusedUnlessItSaysAm`.
