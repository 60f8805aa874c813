# Readdressed attachments were reported as undeliverable

- **Found:** by a tester, with over 32 MiB of pending attachments. They were `undeliverable`, and then arrived.
- **Cause:** One timer purged the old fragments, 4,096 in a commit, and another sealed the new ones. An old fragment
  that was purged after its replacement counted as a failure.
- **Fix:** The purge leaves those fragments alone, and one commit replaces all fragments of a note.
- **Cost:** None.
- **Test:** `AttachmentOutcomeTest.moreReaddressedFragmentsThanOneCommitPurgesStaySaved`.
