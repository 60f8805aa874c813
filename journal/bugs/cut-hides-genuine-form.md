# A genuine form stayed unconfirmed after a cut

- **Found:** by a tester. A thief replaced the form, the clinic withdrew the forgery, and after the cut no phone listed the form.
- **Cause:** the counter's record paired the thief's retraction count with the clinic's signature, so the suspended retraction looked forgotten.
- **Fix:** suspended retractions count while the recorded statement is in the catalog.
- **Cost:** none.
- **Test:** `LibraryCutModelTest`.
