# A failing entry held back the late photos of others

**Found by** a review.

**Symptom.** While the last entry kept getting 500, the photo of an earlier one was never sent.

**Cause.** Reviews ran only between entries.

**Fix.** Before each such retry, a review makes one attempt for each late file of another entry. It retries nothing
itself, so a failing file cannot block in turn.

**Cost.** More requests during an outage with 500, 502 or 504.

**Test.** `OpenRosaServerTest.lateAttachmentFollowsWhileTheLastEntryKeepsFailing`
