# A lost, deleted form got 409 if its resubmission had a new file

**Found by** a tester, as a regression of [another fix](resubmitted-deleted-form-unmarked-duplicate.md). A facility lost the first
part of a split submission, and the worker deleted the note. The complete form was refused as "already submitted".

**Cause.** The comparison with a tombstone required a digest of every file of the request.

**Fix.** A deleted `loss_suspected` form is sent again if its XML is unchanged.

**Cost.** A tombstone has no file names, so a changed file of such a form counts as a new one, and gets 201 instead of 409.

**Test.** `DeletedSubmissionTest.lostFormIsSentAgainWithANewFileAfterItsDeletion`
