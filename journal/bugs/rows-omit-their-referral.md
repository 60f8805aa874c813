# The rows of a retraction and a reply did not name their referral

A tester saw it in a browser: a retraction's row showed only its reason, so the list did not say which patient it
concerned.

**Cause.** The row quoted the original only if the reason was empty.

**Fix.** Every row with `in_reply_to` quotes that note.

**Cost.** One call for each such row after a commit.

**Test.** `OpenNoteTest.rowsOfARetractionAndAReplyNameTheirReferral`.
