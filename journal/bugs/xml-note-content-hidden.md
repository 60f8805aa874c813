# An XML note lost its attributes and mixed text

A tester sent `<plan>Do not give <drug>amoxicillin</drug></plan>` under a root with an `id`. Every screen showed
"drug: amoxicillin", and an allergy in an attribute was neither shown nor found.

**Cause.** Any XML with an `id` counted as an ODK submission, of which only the text of leaves is listed.

**Fix.** XML with mixed text, or with further attributes and no `instanceID`, is shown and searched as a document.
A second tester found that the root's own text and `<meta>` were still hidden, so without an `instanceID` these count too.

**Cost.** Search digests that were stored before lack the attributes of such notes.

**Test.** `AnswersTest.otherNotesAndDocumentsWithEntitiesHaveNoAnswers`.
