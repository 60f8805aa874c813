# A restore erased the only record of a refusal

**Found by** a tester.

**Symptom.** After a restore, a refused entry was neither set aside nor ever posted again.

**Cause.** The mark was only on the device, and the cursor had the entry as handled.

**Fix.** The cursor keeps each refusal until the entry or its retry succeeds, and a review sends the entry again if its
mark is gone. Sending every unmarked entry again was rejected: it would submit a form whose retraction the restore has
erased. The `forwarded` mark has [its own fix](restore-erases-forwarded-marks.md).

**Cost.** An optional field in the cursor file. Clearing `set_aside` through the API now causes a new attempt.

**Test.** `ForwarderFailureTest.refusedEntryIsPostedAgainWhenTheDeviceHasLostItsMark`,
`InboxReaderTest.cursorWithoutFollowUpFieldsResumes`
