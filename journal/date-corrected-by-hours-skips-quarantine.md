# A reboot that corrected a date by under a year exempted a thief's note and retraction

**Found by** a review of [the fix for years](date-corrected-in-reboot-skips-quarantine.md), and shown on real processes with two hours.

**Cause.** The correction has the readings of an outage, so the entries seemed to have arrived before the revocation.
The same held for [a date that was behind and then lost](lost-date-undoes-retraction.md).

**Fix.** After an outage, the sender's date is the only other evidence. An entry that it dates after the cutoff is quarantined, unless age
clocks prove it earlier, or that date is provably over an hour ahead.

**Cost.** A genuine unread entry needs acceptance if the clinic has rebooted since its arrival, and its sender's date was ahead by more than the time
to the revocation, but by less than the downtime plus an hour. Its readings equal a thief's, and [that error is the lesser](reboot-keeps-stolen-retraction.md).

**Still open.** No fix is possible if the thief's date is wrong too. In one history both dates are two hours behind, the retraction follows the
revocation, and a quick reboot corrects the clinic's date. In another both are correct, the retraction precedes the revocation, and the clinic is then
off for two hours. The clinic stores the same dates and ages in both, and gets the same cutoff. Quarantining both would undo every unread retraction
on a clinic that is switched off overnight.

**Test.** `CorrectedDateTest.rebootThatCorrectsADateByUnderAYearExemptsNoLaterEntry`, `earlyDateThatIsLostInARebootExemptsNoLaterEntry`,
`outageUndoesNoEarlierRetraction` and `retractionWithALateDateBeforeAnOutageNeedsAcceptance`. `rebootThatCorrectsADateExemptsNoBackdatedEntry`
is expected to fail.
