# A webhook got a referral after its retraction, or without it

**Found by** testers.

**Symptom.** A retraction reached the forwarding member before its referral, which was then posted as valid. A held-back
retraction was not posted, and after a restore a referral was posted from memory without its retraction. A clinic's
warning about an onward referral was only free text.

**Cause.** A retraction was posted only as its own entry, in the order of arrival.

**Fix.** A referral whose retraction is absent or was posted first is followed by `retraction_decision` number 1. A
retraction waits up to a day for a note that is `elsewhere`, unless a later note would wait too; that notice is posted
at once, since a colleague may have posted the note. A lost entry is not posted without its retraction or correction.
`origin_warning` is a post.

**Cost.** One more post in these cases, and one call to the device for each change of a retracted note.

**Test.** `ForwarderHistoryTest.retractionWaitsForAColleaguesNoteUnlessALaterNoteWould`,
`referralThatIsRetriedAfterItsRetractionGetsANotice`, `OriginWarningTest.webhookThatHasTheFormGetsTheWarning`
