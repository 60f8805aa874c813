# A member showed a photo as `expired` that a colleague had

- **Found:** by a review. The photo became `complete` at their next meeting.
- **Cause:** Only the note's lifetime decided, even after a colleague had offered the photo and a cut or a full disk had
  stopped the copy.
- **Fix:** A member records that a colleague has the whole attachment, and keeps it `pending` for 30 more days.
- **Still open:** A member that got no offer has the same store whether an absent colleague has the photo or nobody
  does. In the second case she must report it in finite time, so she does so in the first too. Only refusing the photo
  would make `expired` final, and that loses it.
- **Cost:** Tag 8 of a slot, and one more commit for a page of offers with a new attachment. If the colleague's disk is
  lost, the report and the note's retention are 30 days late.
- **Test:** `FacilityAttachmentOutcomeTest.attachmentThatAColleagueSuppliesWasNeverExpired`.
  `KnownSendingIssuesTest.attachmentOfAColleagueWhoNeverOfferedItWasNeverExpired` is expected to fail.
