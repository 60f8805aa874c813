# No warning for a retracted form whose acceptance was lost

**Found by** a review.

**Symptom.** The OpenRosa server saved a form, but its gateway answered 504. The form was retracted before the retry,
and the app did not say to check the records system.

**Cause.** Only a success set the `forwarded` mark.

**Fix.** The cursor records each attempt before its request, and drops the record only if the failure proves that
nothing was saved. A retracted entry with such a record is marked.

**Cost.** One cursor write for each entry. A retracted form can be marked although the server lacks it.

**Test.** `OpenRosaServerTest.retractedFormWhoseAcceptanceWasLostIsMarkedAsForwarded` and
`retractedFormThatWasPostedJustBeforeACrashIsMarkedAsForwarded`
