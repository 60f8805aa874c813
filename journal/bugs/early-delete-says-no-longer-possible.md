# An early Delete was "no longer possible"

A tester deleted a note that awaited its second receipt, and the app said that this was no longer possible.

**Cause.** The app worded the 409 by its status alone.

**Fix.** That refusal, and those for a note or attachment that is on its way, have the code `delivery_pending`, for
which the app has its own text.

**Cost.** None.

**Test.** `FacilityNotesTest.deletionBeforeTheSecondReceiptIsNotYetPossible`
