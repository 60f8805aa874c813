# Texts that contradicted their screens

A tester saw it in a browser: a note "only on this phone" "may have left this phone"; a battery at 99% was "used up";
a version that nobody had requested had "not arrived yet"; Remove named a file that six courses had; and the fleet's
summary was green with urgent notes waiting.

**Cause.** Each text was written for the common case of its state.

**Fix.** Each now holds for every case, and the summary counts the urgent notes. The texts for a refused export, an
expired note file and a withdrawal also give their less obvious causes and effects.

**Cost.** None.

**Test.** `RecallScreenTest.dialogSaysWhyANoteThatIsOnlyHereCannotBeCancelledAfterARestart`,
`FleetScreenTest.summaryCountsTheUrgentNotesWithoutAReceipt`,
`LibraryScreenTest.openMediaStayWhenTheirRowChangesAndRemoveNamesTheCourse`.
