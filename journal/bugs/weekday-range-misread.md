# `LUNDI A VENDREDI` was three days

A tester gave a courier those days, and `plan` read Monday, Thursday and Friday.

**Cause.** Only `to` and dashes made a range, and `a` is a prefix of Swahili `Alhamisi`.

**Fix.** `a`, `à`, `au` and `hadi` make a range too.

**Cost.** None.

**Test.** `ProgrammeReaderTest.weekdayRangeMayBeInFrenchOrSwahili`.
