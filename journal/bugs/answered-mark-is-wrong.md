# A referral stayed Answered without a reply, or lost the mark with one

A tester saw both in a browser. A referral stayed Answered after its only reply was retracted. And one member marked a
note and undid it while another replied, after which it was not Answered on either.

**Cause.** Nothing cleared the mark. Members merge it by the count of changes, so two changes by hand outranked one
reply.

**Fix.** Cancelling or retracting the last reply that the device knows of clears the mark, even if it was also set by
hand: showing a referral again is the safe error. A reply counts as a thousand changes.

**Cost.** Retracting a reply can clear the mark although a colleague out of range has replied too. The mark's counter
takes a byte more, and 0.4.0 merges it as before.

**Test.** `FacilityNotesTest.noteIsAnsweredUntilEveryMembersReplyIsRetracted` and
`replyOutranksAMarkThatAColleagueSetAndUndidMeanwhile`.
