# The handover contradicted itself

A tester saw it in a browser: the button showed with no urgent note waiting, the dialog then both said so and asked
for a carrier, and "did not answer" stayed after the node was back. "Confirmed 0 of 5" ignored earlier copies.

**Cause.** The button counted carried notes too, and nothing cleared the dialog's error.

**Fix.** The button follows the own notes. The error and the question go when they are untrue, and the count says that
it is of this handover.

**Cost.** None.

**Test.** `HandoverScreenTest.handoverIsOfferedOnlyWhileAnOwnUrgentNoteWaits` and
`dialogDropsItsErrorAndItsQuestionOnceTheyAreUntrue`.
