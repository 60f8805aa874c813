# A reboot that lost the date undid a genuine retraction

**Found by** a tester, as a regression of [ordering by age](corrected-date-changes-quarantine.md). A sender was revoked while the clinic was off. The
clinic booted with a lost date, which was corrected before the push. An earlier retraction was quarantined, and its form was posted.

**Cause.** The age clock omitted the downtime. The date's greater advance was taken for a step, so the retraction seemed younger than the cutoff.

**Fix.** The outage log records the latest reboot that lost the date. For an entry from before it, the date's advance counts.

**Cost.** One optional field (tag 3) in table 71. If the date was also behind when a thief's entry arrived, that entry passes for an earlier one;
its readings equal those of a genuine entry.

**Test.** `CorrectedDateTest.dateThatIsLostInARebootAndCorrectedUndoesNoEarlierRetraction`.
`earlyDateThatIsLostInARebootExemptsNoLaterEntry` is expected to fail.
