# A member showed a photo as `expired` before she had asked her colleagues

- **Found:** by a review of [the offered attachment](offered-attachment-shown-expired.md). The photo became `complete` when
  she next met the colleague who had received it.
- **Cause:** With no offer, only the note's lifetime decided, although members copy fragments at any age.
- **Fix:** A member records when a session that read a colleague's fragments last ended with both sides idle. An attachment
  stays `pending` until that has happened with every colleague since the expiry, for 30 days at most.
- **Still open:** Her store is the same whether an absent colleague returns with the photo or never returns, so any timeout
  can be too short. A colleague who lacks the energy for attachments also looks idle. Only refusing the photo would make
  `expired` final, and that loses it.
- **Cost:** Table 51 and tag 12 of an attachment set. A photo that nobody has is reported at the member, and its note is
  erased by retention, up to 30 days later. The sender's report is not delayed. The record causes no commit, so a crash, like a
  new colleague, can make the photo `pending` again until their next session.
- **Test:** `FacilityAttachmentOutcomeTest.attachmentOfAColleagueWhoNeverOfferedItWasNeverExpired`, and the two after it.
  `KnownSendingIssuesTest.attachmentOfAColleagueWhoReturnsAfterThirtyDaysWasNeverExpired` is expected to fail.
