# A cancelled form was sent to the same clinic

**Found by** a tester.

**Symptom.** A form was cancelled and sent to another recipient, where it expired. Collect's resubmission then went to
the first clinic.

**Cause.** Only the last note of the chain of resends was tested for a cancellation.

**Fix.** A new note is refused if the chain's last note for that destination was cancelled or retracted.

**Cost.** None.

**Test.** `OpenRosaServerTest.collectsRetryDoesNotUndoACancellationAfterAFailedResend`
