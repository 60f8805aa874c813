# A reply that was sent to another worker marked the first worker's referral as answered

**Found by** a tester. A nurse answered Juma's referral under Amina's, retracted that, and pressed **Send it to the right
recipient**. Amina's urgent referral left "Not answered", and the note to Juma was listed under her patient. A member's
follow-up to her own facility note also marked that note read and answered for her colleagues, and retracting the
follow-up cleared the mark of a colleague's reply.

**Cause.** Every note with `in_reply_to` counted as an answer, whoever wrote it and wherever it went. A resend inherited
that field whatever its destination.

**Fix.** Only a reply from someone else to the note's sender, to her facility or to its `reply_to` sets, keeps or clears
the mark. A cancelled or retracted note that is sent again to other recipients loses its `in_reply_to`. A failed one keeps
it, as it is still about that note. A colleague's reply that is addressed to the facility is an inbox entry and no shared
copy, and now keeps the mark too.

**Cost.** A script's note to a third party no longer marks the note that it names. A colleague's deleted reply has no
known destination, and counts if it was delivered.

**Test.** `FacilityAnsweredMarkTest`, `ConversationTest.onlyAReplyToTheSenderSetsAndKeepsTheAnsweredMark` and
`resendOfARetractedReplyKeepsItsReferenceOnlyForTheSameDestination`.
