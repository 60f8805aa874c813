# A merge gave a printed code the right to publish

- **Found:** by a tester. The old card enrolled a publisher.
- **Cause:** `InvitationUpdater` copied that right in both directions.
- **Fix:** it only takes the right away.
- **Cost:** none.
- **Test:** `InvitationMergeTest.replacementGainsNoRightToPublish`.
