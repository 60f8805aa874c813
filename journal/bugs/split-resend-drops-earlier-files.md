# A split form's resend lacked its earlier files

**Found by** a tester, from reading.

**Symptom.** A form's note expired between two requests. The second got 201, and its new note had only that request's
files.

**Cause.** A resend inherits attachments only if it has none.

**Fix.** The resend of an unchanged form also gets the failed note's other files.

**Cost.** None.

**Test.** `SubmittedFilesTest.resendBetweenTwoRequestsHasTheFilesOfBoth`
