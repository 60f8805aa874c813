# A withdrawal marked the submissions of earlier versions

**Found by** a tester.

**Symptom.** A faulty version 2 was withdrawn. Valid submissions of version 1 got `form_withdrawal`, also at the
webhook.

**Cause.** The mark used the lookup for notices, which falls back to a title's latest version.

**Fix.** Only the withdrawal of a submission's own version marks it. Collect's confirmation still names that of a later
one.

**Cost.** A fault that earlier versions share needs a withdrawal of each.

**Test.** `FormVersionsTest.withdrawalMarksOnlyTheSubmissionsOfItsOwnVersion`
