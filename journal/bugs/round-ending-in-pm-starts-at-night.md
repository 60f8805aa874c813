# A round that ended in PM started at night

A tester wrote stops at 1:00, 3:00 and 5:00 PM. Conversely, 5:30, 7:00 and 8:30 AM was refused.

**Cause.** [The check of a round](plan-reads-afternoon-round-as-night.md) read AM and PM only in its first stop.

**Fix.** A round is ambiguous if every stop may follow an afternoon start.

**Cost.** None.

**Test.** `ProgrammeReaderTest.laterStopDecidesWhetherARoundMayBeInTheAfternoon`
