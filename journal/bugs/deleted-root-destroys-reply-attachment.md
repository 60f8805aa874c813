# Deleting a facility note destroyed the attachment of a reply to another member

- **Found:** by a tester. The reply's photo was `damaged` at its destination and `delivered` at its sender.
- **Cause:** Erasing a shared copy marked its attachment set as erased for good, also on the reply's destination.
- **Fix:** That tombstone says that it is only the shared copy's, and the reply or one of its fragments replaces it.
  Fragments that arrived for this device before the reply are kept.
- **Cost:** One optional tag in the `attachment_set` row.
- **Test:** `ReplyToMemberTest.deletionOfTheAnsweredNoteLeavesTheAttachmentForTheReplysDestination`.
