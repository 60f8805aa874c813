# A market from 2:00 to 4:00 PM started at night

A tester's workers arrived from 02:35.

**Cause.** Any end after noon was taken as proof of a 24-hour start.

**Fix.** An end that says PM is no such proof.

**Cost.** None.

**Test.** `ProgrammeReaderTest.eventBeforeSixIsRefusedUnlessItSaysAm`.
