# A colleague's note to a third party cleared a manual `answered` mark

**Found by** a tester, as a regression of [another fix](redirected-reply-marks-referral-answered.md). A nurse retracted her
reply and set the mark by hand. A colleague's note to the hospital, with `in_reply_to`, cleared it on every member.

**Cause.** Every imported note that named the referral made the device compute the mark again.

**Fix.** Only a note that is addressed as an answer does that. A retraction has the sender and destination of its note.

**Cost.** From reading, a colleague's note that is deleted before it is copied has no known destination, and may still
count. `commentThatIsDeletedBeforeItIsCopiedKeepsAManualMark` does not reproduce that.

**Test.** `FacilityAnsweredMarkTest.colleaguesCommentAndItsRetractionKeepAManualMark`
