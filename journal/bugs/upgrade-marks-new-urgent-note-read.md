# The upgrade marked a new urgent note as read after a correction of the date

A tester delivered an urgent note to release 0.3.0 with the date 400 days behind, corrected the date, delivered another,
and upgraded. The urgent note was read.

**Cause.** `InboxMigration` dated each entry by the wall clock, the only clock that format 1 records for it.

**Fix.** An interval of over a week between two entries does not count towards their age. A smaller correction cannot be
told from elapsed time.

**Cost.** In an inbox that was silent for over a week, some older notes start unread too.

**Test.** `InboxMigrationTest.correctionOfTheDateAgesNoNote`.
