# An urgent encrypted form whose answers never arrived was not overdue

**Found by** a tester.

**Symptom.** The manifest was delivered, `submission.xml.enc` was not, and the worker got no warning.

**Cause.** `overdue` considered only the note, but an encrypted form's answers are an attachment.

**Fix.** A delivered urgent note is overdue after the usual period while that file has no receipt.

**Cost.** One more read for each delivered urgent note that is listed. The answers still travel as routine fragments.

**Test.** `EncryptedAnswersTest`
