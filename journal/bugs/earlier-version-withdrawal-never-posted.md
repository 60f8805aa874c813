# Withdrawing version 1 after version 2 reached no webhook

**Found by** a tester.

**Symptom.** The device marked the submission, and no `form_withdrawal` was posted.

**Cause.** `/v1/files` gives a replaced file the `withdrawal` of its successor, so the cursor took version 1 for
reported.

**Fix.** Such a `withdrawal` has `later_version_only`, and the forwarder ignores it.

**Cost.** One optional API field.

**Test.** `ForwarderFollowUpTest.withdrawalIsPostedOnlyWithThatOfTheSubmissionsOwnVersion`
