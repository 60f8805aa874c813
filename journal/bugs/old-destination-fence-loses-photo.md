# A clinic that fenced under 0.4.0 never got a pending photo

- **Found:** by a tester. Upgrading the clinic did not help.
- **Cause:** only the fencing start issued [requests](fence-with-intact-inbox-loses-photo.md).
- **Fix:** so does the first start after an upgrade, if the device has ever fenced.
- **Still open:** a clinic that stays on 0.4.0 requests nothing, and its sender cannot tell its fence from a wipe.
- **Cost:** one scan of the attachment sets.
- **Test:** `AttachmentOutcomeTest.destinationThatFencedBeforeItsUpgradeRequestsTheAttachment`.
  `fencedDestinationOfRelease040GetsTheAttachment` is expected to fail.
