# `plan` refused stops at 07:00, 14:00 and 09:30

**Found by** a tester. 0.4.0 accepted them.

**Cause.** The check for afternoon times took every time without AM for ambiguous.

**Fix.** From 06:00, a two-digit hour is of the 24-hour clock, as is a time cell after a stop at 13:00 or later. Earlier
times stay ambiguous, since a spreadsheet formats a typed `2:00` as `02:00`.

**Cost.** `06:00` or `10:30` that means the evening is read as the morning, as in 0.4.0.

**Test.** `ProgrammeReaderTest.stopsWith24HourTimesMayBeInAnyOrder`.
