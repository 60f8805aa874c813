# A note could not be retracted once its failed retraction was deleted

- **Found:** by a tester. `retract` answered 200 and sent nothing, and a resend of the retraction got 409.
- **Cause:** Any recorded retraction made the call a repeat.
- **Fix:** The call saves a new retraction if no earlier one was delivered and the last one is deleted.
- **Cost:** A destination gets two retractions if the first only lacked its receipt.
- **Test:** `ResendTest.retractionIsRepeatedOnlyIfItFailedAndIsDeleted`.
