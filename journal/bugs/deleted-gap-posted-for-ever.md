# A deleted gap was posted at every review

**Found by** a tester.

**Symptom.** A refused gap that was then deleted was posted again without end.

**Cause.** A deleted gap keeps its kind and has no marks, which the forwarder took for a restore.

**Fix.** The API shows it with `deleted`, and the forwarder skips it like a deleted note.

**Cost.** One optional field.

**Test.** `ForwarderFollowUpTest.deletedGapIsNotPostedAgain`
