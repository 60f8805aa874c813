# A resumed reply hid the retraction of its note

A tester resumed a reply under Write after its note was retracted. The form quoted the note as valid.

**Cause.** Only the conversation showed retractions.

**Fix.** The reply form itself shows the retraction, on either screen.

**Cost.** None.

**Test.** `ReplyFormTest.replyThatIsResumedFromWriteShowsTheRetractionOfItsNote`
