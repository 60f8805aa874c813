# A retry changed `recovered` under the same key

**Found by** a tester.

**Symptom.** An entry that was first posted after a restore had `recovered`, and its retry did not.

**Cause.** The retry assumed that the first post preceded the fence.

**Fix.** The cursor records which indexes were posted as recovered.

**Cost.** One deflated bit set in the cursor file.

**Test.** `InboxReaderTest.retryOfAnEntryThatWasPostedAfterARestoreHasTheSamePayload`
