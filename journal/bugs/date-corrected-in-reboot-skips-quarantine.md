# A reboot that corrected a date by years exempted a thief's note and retraction

**Found by** a tester, as a regression of [counting a lost date's downtime](lost-date-undoes-retraction.md). The clinic's date was two years behind
when they arrived, and correct after its next reboot. Both stayed valid.

**Cause.** That reboot counts as one that lost the date, so the two years passed for downtime.

**Fix.** An excess of the date over the age clock is a step if it is over 365 days, the longest plausible outage.

**Cost.** After a real outage of over a year, a genuine unread entry can need acceptance. A reboot that corrects a date by less than a
year still has the readings of an outage.

**Test.** `CorrectedDateTest.rebootThatCorrectsADateByYearsExemptsNoLaterEntry`.
