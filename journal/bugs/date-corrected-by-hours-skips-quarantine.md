# A reboot that corrects a date by under a year exempts a thief's note and retraction (open)

**Found by** a review of [the fix for years](date-corrected-in-reboot-skips-quarantine.md), and shown on real processes with two hours.

**Cause.** The correction has the readings of an outage, so the entries seem to have arrived before the revocation.
The same holds for [a date that was behind and then lost](lost-date-undoes-retraction.md).

**Fix.** Tried and undone. After an outage, an entry was quarantined if its sender dated it after the cutoff. A tester found that a reboot
and a date five minutes off, which are more common, then quarantined genuine notes and retractions: unread ones on the clinic, and read
ones on a colleague. A tolerance would only move that error, because a sender's date that is ahead has the same readings as a clinic's
that is behind. No fix is possible if the thief's date is behind too: the readings then equal those of an earlier entry and an outage.

**Test.** `CorrectedDateTest.rebootThatCorrectsADateByUnderAYearExemptsNoLaterEntry`, `earlyDateThatIsLostInARebootExemptsNoLaterEntry` and
`rebootThatCorrectsADateExemptsNoBackdatedEntry` are expected to fail. A fix must also pass
`dateOffsetOfMinutesAndARebootUndoNoEarlierRetraction` and `outageUndoesNoEarlierRetraction`.
