# The refusal of a form with a control character gave the worker no remedy

A tester had JavaRosa serialize an answer with U+001D. Each attempt got 400 with the XML parser's message, which named no field.

**Cause.** JavaRosa writes `&#29;`, which XML 1.0 forbids. The refusal is right, as a records system would refuse the XML too.

**Fix.** The message names the field and the character, and tells the worker to fill in the form again and type that answer, or to
write a note if it is urgent.

**Cost.** None. The form is still refused.

**Test.** `OpenRosaTest.refusedSubmissionSavesNoPart`.
