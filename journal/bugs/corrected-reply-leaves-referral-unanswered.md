# A misaddressed reply did not answer the referral once it was sent to the right worker

**Found by** a tester, as a regression of [another fix](redirected-reply-marks-referral-answered.md). A reply went to the wrong
person, was retracted, and was sent again to the referral's sender. The referral stayed unanswered.

**Cause.** Every recalled note that went to other recipients lost its `in_reply_to`.

**Fix.** It keeps that field if the new destination is the other party of the note that the field names.

**Cost.** None.

**Test.** `ConversationTest.misaddressedReplyAnswersTheReferralOnceItIsResentToItsSender` and
`misaddressedFollowUpKeepsItsReferenceForTheDestinationOfTheFirstNote`.
