# A member showed a photo as `expired` that a colleague had

- **Found:** by a review. The photo became `complete` at their next meeting.
- **Cause:** Only the note's lifetime decided, even after a colleague had offered the photo and a cut or a full disk had
  stopped the copy.
- **Fix:** A member records that a colleague has the whole attachment, and keeps it `pending` for 30 more days.
  See also [the attachment that nobody offered](unoffered-attachment-shown-expired.md).
- **Cost:** Tag 8 of a slot, and one more commit for a page of offers with a new attachment. If the colleague's disk is
  lost, the report and the note's retention are 30 days late.
- **Test:** `FacilityAttachmentOutcomeTest.attachmentThatAColleagueSuppliesWasNeverExpired`.
