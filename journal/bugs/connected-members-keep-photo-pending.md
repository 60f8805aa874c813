# Members who stayed connected kept a lost photo `pending`

- **Found:** by a tester. Both members had the text and lacked the photo, and their link stayed up through its expiry.
- **Cause:** [`expired` needs a sync after the expiry](unoffered-attachment-shown-expired.md), and members with no changes start none.
- **Fix:** `ExpirySyncScheduler` requests a session with the colleagues in range when a note expires without its attachments.
- **Cost:** A timer for each facility note with attachments, and a scan of the attachment sets at each load of a member.
- **Test:** `FacilityAttachmentOutcomeTest.attachmentExpiresAtMembersWhoStayConnected`.
