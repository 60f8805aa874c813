# The withdrawal of a form's last name was not posted

**Found by** a tester.

**Symptom.** A form had two names. After both were withdrawn in turn, the webhook had no `form_withdrawal`.

**Cause.** The first withdrawal made the cursor record the form's hash as reported.

**Fix.** A form counts as withdrawn only once every name is.

**Cost.** None.

**Test.** `ForwarderFollowUpTest.withdrawalOfAFormsLastNameIsPosted`
