# A search for "Fever, Cough" found nothing

A tester searched for an answer exactly as it was shown.

**Cause.** No label contains "fever,", so the search required that word in the submission's XML before it read the
answers.

**Fix.** A word that ends with a comma does not rule a submission out.

**Cost.** A query of only such words parses every submission.

**Test.** `AnswersTest.destinationFetchesAMissingForm`.
