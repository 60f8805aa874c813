# A deleted submission got no withdrawal

**Found by** a tester.

**Symptom.** A submission was posted and deleted. The webhook never heard that its form was withdrawn.

**Cause.** Deletion erases the id and version of its form.

**Fix.** The cursor keeps the posted indexes of each form's content key, which `/v1/files` now lists.

**Cost.** One compressed bit set for each form version. A submission that was deleted before the upgrade is not covered.

**Test.** `ForwarderFollowUpTest.deletedSubmissionGetsItsWithdrawal`
