# A retracted note became a repeat of another facility's note

**Found** by a tester. A note and its resend to one facility were retracted before a resend to a second facility reached
a member of both. The first resend then named the second facility's note in `repeat_of`.

**Cause.** `InboxContents.recordRequest` replaced a retracted original in the row that the first facility's notes read.

**Fix.** Only a personal note replaces it there. `chooseFacilityOriginal` gives the second facility its own row.

**Cost.** None. Links that are already stored stay.

**Test.** `RedirectedResendTest.retractedNotesAreNotLinkedToAnotherFacilitysLaterNote`.
