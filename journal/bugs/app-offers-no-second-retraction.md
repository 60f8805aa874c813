# The app could not repeat a failed and deleted retraction

**Found by** a review.

**Symptom.** The note stayed valid at its destination, and its card had no button to retract it.

**Cause.** The app hid the button for every note with `retracted_by`.

**Fix.** A note that [can be retracted again](deleted-failed-retraction-cannot-be-repeated.md) has
`retraction_repeatable`, and the button.

**Cost.** One optional API field.

**Test.** `RecallScreenTest.noteCanBeRetractedAgainOnceItsFailedRetractionIsDeleted`
